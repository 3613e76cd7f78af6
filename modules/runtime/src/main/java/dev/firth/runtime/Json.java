package dev.firth.runtime;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JSON for records on the store and for the API: snake case, with unknown fields ignored. */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private Json() {}

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses what Firth itself wrote; a failure means corruption. */
  public static <T> T read(byte[] bytes, Class<T> type) {
    return parse(bytes, type, ErrorCode.INTERNAL, "Corrupt " + type.getSimpleName());
  }

  /** Parses a user's request; a failure is the user's to fix. */
  public static <T> T readRequest(byte[] bytes, Class<T> type) {
    return parse(bytes, type, ErrorCode.INVALID, "The body is not the expected JSON");
  }

  private static <T> T parse(byte[] bytes, Class<T> type, ErrorCode code, String problem) {
    try {
      T value = MAPPER.readValue(bytes, type);
      if (value == null) {
        throw new FirthException(code, problem + ": it is null");
      }
      return value;
    } catch (IOException e) {
      throw new FirthException(code, problem + ": " + e.getMessage(), e);
    }
  }
}
