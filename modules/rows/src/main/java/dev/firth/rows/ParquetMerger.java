package dev.firth.rows;

import dev.firth.rows.format.Field;
import dev.firth.rows.parquet.FinishedFile;
import dev.firth.rows.parquet.Merge;
import dev.firth.rows.parquet.StoredFile;
import io.netty.buffer.ByteBufAllocator;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;

/** Merges flushed files into one. Any number of threads may do so at once. */
public final class ParquetMerger {
  private ParquetMerger() {}

  /**
   * One file with the same rows, ordered by key and then offset. The files must all be in one of
   * the layout's schemas, which the result keeps, and in the given partition of the layout's spec.
   * A damaged file may cause any runtime exception.
   */
  public static EncodedFile merge(
      StreamLayout layout,
      StructLike partition,
      List<StoredFile> files,
      ByteBufAllocator allocator) {
    Field row = rowOf(layout, files.getFirst());
    if (!files.stream().allMatch(files.getFirst()::hasSchemaOf)) {
      throw new IllegalArgumentException("The files differ in schema");
    }
    String key = row.children[row.indexOf(layout.keyFieldId())].name;
    FinishedFile merged =
        Merge.of(row, files, row.leavesBefore(key), row.leavesBefore(StreamLayout.OFFSET_COLUMN));
    return EncodedFile.of(merged, layout, partition, allocator);
  }

  static Field rowOf(StreamLayout layout, StoredFile file) {
    return layout.schemas().values().stream()
        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
        .map(schema -> Field.row(schema.columns(), layout.spec()))
        .filter(file::holds)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("The table never had this file's schema"));
  }
}
