package dev.firth.standin.bucket;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * The two CRCs that S3 clients send, which also make the ETag. They have different polynomials, so
 * together they are a 64-bit hash, at a small fraction of MD5's cost.
 */
public final class ContentHash {
  private final CRC32C crc32c = new CRC32C();
  private final CRC32 crc32 = new CRC32();
  private long size;

  public void update(ByteBuffer bytes) {
    size += bytes.remaining();
    crc32c.update(bytes.duplicate());
    crc32.update(bytes.duplicate());
  }

  public int crc32c() {
    return (int) crc32c.getValue();
  }

  public int crc32() {
    return (int) crc32.getValue();
  }

  public long size() {
    return size;
  }

  /** Shaped like a multipart upload's ETag, which clients know not to take for an MD5. */
  public String etag(int parts) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(crc32c())
        + hex.toHexDigits(crc32())
        + hex.toHexDigits(size)
        + "-"
        + parts;
  }
}
