package dev.firth.runtime.api;

import dev.firth.runtime.Json;
import java.util.Map;

/** An HTTP response. A body is JSON unless a header says otherwise. */
public record ApiResponse(int status, Map<String, String> headers, byte[] body) {
  public static ApiResponse json(int status, Object value) {
    return new ApiResponse(status, Map.of(), Json.write(value));
  }
}
