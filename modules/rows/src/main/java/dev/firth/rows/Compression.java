package dev.firth.rows;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** The ways in which a sender may compress a write. */
public enum Compression implements Decompressor {
  GZIP(Frames.GZIP, "1f8b08"),
  ZSTD(Frames.ZSTD, "28b52ffd");

  private final byte code;
  private final String magicInHex;

  Compression(byte code, String magicInHex) {
    this.code = code;
    this.magicInHex = magicInHex;
  }

  /** The one whose magic number the bytes begin with, if any. */
  static @Nullable Compression seenIn(byte[] body) {
    String start = HexFormat.of().formatHex(body, 0, Math.min(Integer.BYTES, body.length));
    return Arrays.stream(values())
        .filter(c -> start.startsWith(c.magicInHex))
        .findAny()
        .orElse(null);
  }

  /** The one that a frame or a message names by its first byte, if any. */
  public static @Nullable Compression withCode(byte code) {
    return code == GZIP.code ? GZIP : code == ZSTD.code ? ZSTD : null;
  }

  /** The one that an HTTP Content-Encoding names, or null for none. */
  public static @Nullable Compression ofContentEncoding(String header) {
    return switch (header.strip().toLowerCase(Locale.ROOT)) {
      case "", "identity" -> null;
      case "gzip", "x-gzip" -> GZIP;
      case "zstd" -> ZSTD;
      default ->
          throw new FirthException(
              ErrorCode.UNSUPPORTED_MEDIA_TYPE, "The Content-Encoding must be gzip, zstd or none");
    };
  }

  public byte code() {
    return code;
  }

  /** Its name in HTTP and gRPC. */
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public byte[] expand(ByteBuffer compressed, int limit, LongConsumer reserve) {
    return Decompressor.ofStream(text(), this::open).expand(compressed, limit, reserve);
  }

  private InputStream open(ByteBuffer compressed) throws IOException {
    InputStream in = new ByteBufInputStream(Unpooled.wrappedBuffer(compressed));
    return switch (this) {
      // The JDK's reader silently ends at a later member whose header is damaged.
      case GZIP ->
          GzipCompressorInputStream.builder()
              .setInputStream(in)
              .setDecompressConcatenated(true)
              .get();
      case ZSTD -> new ZstdInputStreamNoFinalizer(in, RecyclingBufferPool.INSTANCE);
    };
  }
}
