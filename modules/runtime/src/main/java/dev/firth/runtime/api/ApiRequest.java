package dev.firth.runtime.api;

import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * An HTTP request, free of any transport.
 *
 * @param path the decoded segments below the handler's mount point
 * @param headers with lower-case names
 * @param abandoned whether the client has hung up by now. Any thread may ask.
 */
public record ApiRequest(
    String method,
    List<String> path,
    Map<String, String> query,
    Map<String, String> headers,
    byte[] body,
    Access access,
    BooleanSupplier abandoned) {
  public ApiRequest(
      String method,
      List<String> path,
      Map<String, String> query,
      Map<String, String> headers,
      byte[] body,
      Access access) {
    this(method, path, query, headers, body, access, () -> false);
  }
}
