package dev.firth.runtime.api;

import dev.firth.runtime.Json;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * An HTTP response. A body is JSON unless a header says otherwise.
 *
 * @param parts of the body, in order. Many responses may share one, so its position never moves.
 */
public record ApiResponse(int status, Map<String, String> headers, List<ByteBuffer> parts) {
  public ApiResponse(int status, Map<String, String> headers, byte[] body) {
    this(status, headers, List.of(ByteBuffer.wrap(body)));
  }

  public static ApiResponse json(int status, Object value) {
    return new ApiResponse(status, Map.of(), Json.write(value));
  }

  public int length() {
    return parts.stream().mapToInt(ByteBuffer::remaining).sum();
  }

  /** A copy of the whole body. */
  public byte[] body() {
    ByteBuffer whole = ByteBuffer.allocate(length());
    parts.forEach(part -> whole.put(part.duplicate()));
    return whole.array();
  }
}
