package dev.firth.imports.pages;

import com.github.luben.zstd.Zstd;
import dev.firth.imports.footer.Misfit;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Decompresses pages. Parquet's own library needs native Hadoop libraries for several codecs. */
final class Codecs {
  private Codecs() {}

  static byte[] decompress(CompressionCodec codec, byte[] page, int length, long limit)
      throws IOException {
    if (codec == CompressionCodec.UNCOMPRESSED) {
      return page;
    } else if (length > limit) {
      throw new Misfit("it has a page of %d bytes. The limit is %d", length, limit);
    }
    byte[] plain = new byte[length];
    // Some writers store nothing at all for a page of nulls.
    if (length > 0 && fill(codec, page, plain) != length) {
      throw new IOException("a page does not have the length that its header gives");
    }
    return plain;
  }

  private static long fill(CompressionCodec codec, byte[] page, byte[] plain) throws IOException {
    return switch (codec) {
      case SNAPPY ->
          new SnappyDecompressor().decompress(page, 0, page.length, plain, 0, plain.length);
      case ZSTD -> Zstd.decompress(plain, page);
      case GZIP -> fill(new GZIPInputStream(new ByteArrayInputStream(page)), plain);
      case BROTLI -> fill(new BrotliInputStream(new ByteArrayInputStream(page)), plain);
      case LZ4_RAW -> lz4(page, 0, page.length, plain, 0);
      // Hadoop puts lengths before the blocks. Early versions of Arrow wrote one bare block.
      case LZ4 -> isHadoopLz4(page, plain) ? plain.length : lz4(page, 0, page.length, plain, 0);
      default -> throw new Misfit("it is compressed with %s. Write it with snappy or zstd", codec);
    };
  }

  private static int fill(InputStream stream, byte[] plain) throws IOException {
    try (stream) {
      return stream.readNBytes(plain, 0, plain.length);
    }
  }

  /** Decompresses the page if it is frames, each its plain length and then blocks with theirs. */
  private static boolean isHadoopLz4(byte[] page, byte[] plain) {
    ByteBuffer frames = ByteBuffer.wrap(page);
    int filled = 0;
    try {
      while (frames.remaining() >= Integer.BYTES) {
        long frameEnd = filled + Integer.toUnsignedLong(frames.getInt());
        while (filled < frameEnd) {
          int length = frames.remaining() < Integer.BYTES ? -1 : frames.getInt();
          if (length <= 0 || length > frames.remaining()) {
            return false;
          }
          filled += lz4(page, frames.position(), length, plain, filled);
          frames.position(frames.position() + length);
        }
      }
    } catch (MalformedInputException _) {
      return false;
    }
    return filled == plain.length && !frames.hasRemaining();
  }

  private static int lz4(byte[] page, int at, int length, byte[] plain, int filled) {
    return new Lz4Decompressor().decompress(page, at, length, plain, filled, plain.length - filled);
  }
}
