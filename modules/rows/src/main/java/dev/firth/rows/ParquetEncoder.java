package dev.firth.rows;

import io.netty.buffer.ByteBufAllocator;
import java.util.List;

/** Turns logged rows into Parquet files. */
public final class ParquetEncoder {
  private ParquetEncoder() {}

  public static List<EncodedFile> encode(
      StreamLayout layout, List<LoggedRows> shares, ByteBufAllocator allocator) {
    throw new UnsupportedOperationException();
  }
}
