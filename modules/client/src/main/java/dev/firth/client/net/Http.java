package dev.firth.client.net;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What API requests and the opening of a stream have in common. */
public final class Http {
  private static final ObjectMapper JSON = new ObjectMapper();

  private Http() {}

  /** The value of the Authorization header, if there is a token. */
  public static @Nullable String authorization(@Nullable String token) {
    if (token == null) {
      return null;
    }
    String bare = token.strip();
    if (!bare.chars().allMatch(c -> c > ' ' && c < 0x7f)) {
      throw new FirthException(
          ErrorCode.UNAUTHENTICATED, "The token holds characters that no token has");
    }
    return "Bearer " + bare;
  }

  /** The failure in an answer from Firth's API, its Iceberg catalog, or a proxy before them. */
  public static FirthException failure(int status, String body) {
    JsonNode error = errorIn(body);
    JsonNode code = error.path("code");
    return new FirthException(
        code.isTextual() ? ErrorCode.parse(code.asText()) : codeOf(status),
        error.path("message").asText("The node answered with HTTP status " + status));
  }

  public static FirthException unreachable(String url, IOException cause) {
    String fallback = cause instanceof ConnectException ? "no connection" : cause.toString();
    String reason = cause.getMessage() == null ? fallback : cause.getMessage();
    return new FirthException(ErrorCode.UNAVAILABLE, "Cannot reach " + url + ": " + reason, cause);
  }

  private static JsonNode errorIn(String body) {
    try {
      return JSON.readTree(body).path("error");
    } catch (JsonProcessingException e) {
      return MissingNode.getInstance();
    }
  }

  private static ErrorCode codeOf(int status) {
    if (status >= 500) {
      return ErrorCode.UNAVAILABLE;
    }
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.httpStatus() == status)
        .findFirst()
        .orElse(ErrorCode.INVALID);
  }
}
