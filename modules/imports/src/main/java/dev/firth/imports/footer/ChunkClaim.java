package dev.firth.imports.footer;

import dev.firth.imports.pages.ChunkDecoder;
import java.util.List;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;

/**
 * What a footer and a report say of a column chunk, and only its pages can show.
 *
 * @param deniesNan whether it has bounds, by which engines take it to have no NaN
 */
public record ChunkClaim(
    int fieldId,
    ChunkDecoder decoder,
    ColumnMetaData chunk,
    long rows,
    boolean deniesNan,
    List<PartitionClaim> partitions) {

  /**
   * Throws {@link Misfit} unless it is true of these pages. Returns how many rows start in them.
   */
  long check(PageReader pages) {
    return decoder.forEachValue(
        pages,
        (value, times) -> {
          if (deniesNan && value instanceof Number number && Double.isNaN(number.doubleValue())) {
            throw new Misfit(
                "column '%s' has a NaN that its bounds leave out, so engines would skip rows that they look for."
                    + " Write no bounds (in pyarrow, leave the column out of write_statistics)",
                decoder.name());
          }
          for (PartitionClaim partition : partitions) {
            partition.check(value);
          }
        });
  }

  long start() {
    return Footers.start(chunk);
  }

  long end() {
    return start() + chunk.getTotal_compressed_size();
  }
}
