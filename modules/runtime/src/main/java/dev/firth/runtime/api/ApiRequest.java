package dev.firth.runtime.api;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * An HTTP request, free of any transport.
 *
 * @param path the decoded segments below the handler's mount point
 * @param headers with lower-case names
 * @param abandoned whether the client has hung up by now. Any thread may ask.
 * @param freeRoom frees the room that the parsed body takes, or a read's turn, which is otherwise
 *     held until the answer. It is for a handler that waits long, and bounds that memory itself.
 * @param audit must be told of what the handler changes
 */
public record ApiRequest(
    String method,
    List<String> path,
    Map<String, String> query,
    Map<String, String> headers,
    byte[] body,
    Access access,
    BooleanSupplier abandoned,
    Runnable freeRoom,
    Audit audit) {
  public ApiRequest(
      String method,
      List<String> path,
      Map<String, String> query,
      Map<String, String> headers,
      byte[] body,
      Access access,
      BooleanSupplier abandoned) {
    this(method, path, query, headers, body, access, abandoned, () -> {}, (_, _, _) -> {});
  }

  public ApiRequest(
      String method,
      List<String> path,
      Map<String, String> query,
      Map<String, String> headers,
      byte[] body,
      Access access) {
    this(method, path, query, headers, body, access, () -> false);
  }

  /** Ends work that nobody waits for. */
  public void requireAwaited() {
    if (abandoned.getAsBoolean()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The client has hung up");
    }
  }

  public ApiRequest withFreeRoom(Runnable action) {
    return new ApiRequest(method, path, query, headers, body, access, abandoned, action, audit);
  }

  public ApiRequest withAbandoned(BooleanSupplier gone) {
    return new ApiRequest(method, path, query, headers, body, access, gone, freeRoom, audit);
  }

  public ApiRequest withAudit(Audit log) {
    return new ApiRequest(method, path, query, headers, body, access, abandoned, freeRoom, log);
  }
}
