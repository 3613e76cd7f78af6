package dev.firth.rows.arrow;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import org.apache.arrow.flatbuf.CompressionType;
import org.jspecify.annotations.Nullable;

/** Decompresses one batch's buffers. A zstd context costs more to make than most take to read. */
final class Inflater implements AutoCloseable {
  private @Nullable ZstdDecompressCtx zstd;

  byte[] inflate(byte codec, byte[] packed, int length) {
    byte[] raw = new byte[length];
    int got =
        switch (codec) {
          case CompressionType.ZSTD -> zstd(packed, raw);
          case CompressionType.LZ4_FRAME -> Lz4Frame.decode(packed, raw);
          default -> throw Messages.malformed("unknown compression " + codec);
        };
    if (got != length) {
      throw Messages.malformed("a compressed buffer is not as long as it says");
    }
    return raw;
  }

  @Override
  public void close() {
    if (zstd != null) {
      zstd.close();
    }
  }

  /** Padding may follow the last frame. */
  private int zstd(byte[] packed, byte[] raw) {
    if (zstd == null) {
      zstd = new ZstdDecompressCtx();
    }
    try {
      int at = 0;
      int got = 0;
      do {
        int frame = (int) Zstd.findFrameCompressedSize(packed, at);
        got += zstd.decompressByteArray(raw, got, raw.length - got, packed, at, frame);
        at += frame;
      } while (at < packed.length && packed[at] != 0);
      return got;
    } catch (ZstdException corrupt) {
      throw Messages.malformed("a buffer does not decompress: " + corrupt.getMessage());
    }
  }
}
