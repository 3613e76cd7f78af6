package dev.firth.rows;

import static java.util.Objects.requireNonNullElse;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** Expands a sender's compressed bytes in bounded memory. */
public interface Decompressor {
  /** Opens a stream of the expanded bytes. */
  interface Opener {
    InputStream open(ByteBuffer compressed) throws IOException;
  }

  /**
   * Decompresses all of the bytes. Throws INVALID if they are damaged or cut short, and TOO_LARGE
   * as soon as they expand past the limit.
   *
   * @param reserve is told the size of each buffer before it is allocated, and may throw
   */
  byte[] expand(ByteBuffer compressed, int limit, LongConsumer reserve);

  /** For a format whose stream itself needs little memory. */
  static Decompressor ofStream(String format, Opener opener) {
    return (compressed, limit, reserve) -> {
      // A small node could never grant a larger first guess, and would refuse every try.
      long capacity = Math.clamp(4L * compressed.remaining(), 4 << 10, Limits.WRITE_BYTES);
      byte[] bytes = new byte[0];
      int size = 0;
      try (InputStream in = opener.open(compressed.duplicate())) {
        for (; size == bytes.length; capacity *= 2) {
          if (size > limit) {
            throw tooLarge(format, limit);
          }
          int next = capacity >= limit ? limit + 1 : (int) capacity;
          reserve.accept(next);
          bytes = Arrays.copyOf(bytes, next);
          size += in.readNBytes(bytes, size, next - size);
        }
      } catch (IOException e) {
        throw damaged(format, e);
      }
      reserve.accept(size);
      return Arrays.copyOf(bytes, size);
    };
  }

  static FirthException tooLarge(String format, int limit) {
    return new FirthException(
        ErrorCode.TOO_LARGE, "The %s data expands to more than %d bytes".formatted(format, limit));
  }

  static FirthException damaged(String format, Exception cause) {
    return new FirthException(
        ErrorCode.INVALID,
        "The %s data is damaged: %s"
            .formatted(format, requireNonNullElse(cause.getMessage(), "it is cut short")));
  }
}
