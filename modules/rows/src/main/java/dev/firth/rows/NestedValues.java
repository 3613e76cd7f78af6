package dev.firth.rows;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Counts the values in one table's lists and maps. A null item is one bit of a row, but a value in
 * each of the Parquet columns under it. For one thread.
 */
public final class NestedValues {
  /** With so few columns under an item, the rows' bytes tell their work well enough. */
  private static final int FEW_COLUMNS = 2;

  /** The rows of each schema, or null if they are not worth counting. */
  private final Map<Integer, @Nullable Field> rows = new HashMap<>();

  /** The values in a share's checked rows, or 0 if they cannot be many for its bytes. */
  public long count(StreamLayout layout, int schemaId, ByteBuffer share) {
    if (!(layout.schemas().get(schemaId) instanceof Schema schema)) {
      return 0;
    }
    if (!rows.containsKey(schemaId)) {
      Field written = Field.row(RowSchema.writtenColumns(schema), PartitionSpec.unpartitioned());
      rows.put(schemaId, hasWideItems(written) ? written : null);
    }
    Field row = rows.get(schemaId);
    return row == null
        ? 0
        : weigh(row, share, field -> field.leaves > FEW_COLUMNS ? field.leaves : 0);
  }

  /**
   * Adds up the items of the lists and maps in checked rows, each times its collection's weight.
   * Nothing is counted within a field that has no weight.
   */
  static long weigh(Field row, ByteBuffer share, ToIntFunction<Field> weight) {
    Walk walk = new Walk(RowBytes.littleEndian(share), weight);
    for (int at = share.position(); at < share.limit(); ) {
      at = walk.past(row, at);
    }
    return walk.sum;
  }

  private static boolean hasWideItems(Field field) {
    return field.kind == Kind.STRUCT
        ? Arrays.stream(field.children).anyMatch(NestedValues::hasWideItems)
        : field.leaves > FEW_COLUMNS;
  }

  private static final class Walk {
    private final ByteBuffer bytes;
    private final ToIntFunction<Field> weight;
    long sum;

    Walk(ByteBuffer bytes, ToIntFunction<Field> weight) {
      this.bytes = bytes;
      this.weight = weight;
    }

    /** Returns the end of the value that starts at an index. */
    int past(Field field, int start) {
      int each = field.children.length == 0 ? 0 : weight.applyAsInt(field);
      if (each == 0) {
        return RowBytes.skip(field, bytes, start);
      }
      if (field.kind == Kind.STRUCT) {
        int at = start + RowBytes.bitmapBytes(field.children.length);
        for (int i = 0; i < field.children.length; i++) {
          at = RowBytes.bit(bytes, start, i) ? past(field.children[i], at) : at;
        }
        return at;
      }
      int items = RowBytes.count(bytes, start);
      sum += (long) items * each;
      int at = start + RowBytes.countBytes(items);
      for (Field item : field.children) {
        int bitmap = at;
        at += item.required ? 0 : RowBytes.bitmapBytes(items);
        for (int i = 0; i < items; i++) {
          at = item.required || RowBytes.bit(bytes, bitmap, i) ? past(item, at) : at;
        }
      }
      return at;
    }
  }
}
