package dev.firth.runtime.api;

import java.util.List;
import java.util.Map;

/**
 * An HTTP request, free of any transport.
 *
 * @param path the decoded segments below the handler's mount point
 * @param headers with lower-case names
 */
public record ApiRequest(
    String method,
    List<String> path,
    Map<String, String> query,
    Map<String, String> headers,
    byte[] body,
    Access access) {}
