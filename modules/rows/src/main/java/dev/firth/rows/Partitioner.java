package dev.firth.rows;

import dev.firth.rows.format.Field;
import dev.firth.rows.format.RowBytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** Finds the Iceberg partitions of rows in one schema, which may be older than the spec. */
final class Partitioner {
  /** A partition's values. */
  record Partition(List<@Nullable Object> values) implements StructLike {
    @Override
    public int size() {
      return values.size();
    }

    @Override
    public <T> @Nullable T get(int position, Class<T> type) {
      return type.cast(values.get(position));
    }

    @Override
    public <T> void set(int position, T value) {
      throw new UnsupportedOperationException("A partition does not change");
    }
  }

  private final Field row;
  private final Source[] sources;

  Partitioner(Field row, Schema current, PartitionSpec spec) {
    this.row = row;
    this.sources =
        spec.fields().stream().map(field -> new Source(field, current)).toArray(Source[]::new);
  }

  /** The partition of the share's row that starts at the given index, with its number in there. */
  Partition of(LoggedRows share, ByteBuffer rows, int at, int rowInShare) {
    @Nullable Object[] values = new Object[sources.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = sources[i].transform(sources[i].read(share, rows, at, rowInShare));
    }
    return new Partition(Arrays.asList(values));
  }

  /** The positions that lead from a struct down to a field, or null if it has no such field. */
  private static int @Nullable [] pathTo(Field struct, int fieldId, int depth) {
    for (int i = 0; i < struct.children.length; i++) {
      Field child = struct.children[i];
      int[] path = child.id == fieldId ? new int[depth + 1] : pathTo(child, fieldId, depth + 1);
      if (path != null) {
        path[depth] = i;
        return path;
      }
    }
    return null;
  }

  /** One partition field. */
  private final class Source {
    private final @Nullable NestedField column;
    private final int @Nullable [] path;
    private final @Nullable PartitionTransform function;

    Source(PartitionField field, Schema current) {
      this.column = current.findField(field.sourceId());
      this.path = pathTo(row, field.sourceId(), 0);
      this.function = column == null ? null : new PartitionTransform(field, column.type());
    }

    @Nullable Object transform(@Nullable Object value) {
      return value == null || function == null ? null : function.apply(value);
    }

    @Nullable Object read(LoggedRows share, ByteBuffer rows, int rowAt, int rowInShare) {
      if (column == null) {
        return null;
      }
      if (path == null) {
        return position(column, share, rowInShare);
      }
      Field field = row;
      int at = rowAt;
      for (int child : path) {
        at = RowBytes.find(field, rows, at, child);
        if (at < 0) {
          return null;
        }
        field = field.children[child];
      }
      return widen(RowBytes.value(field, rows, at), column.type());
    }

    private @Nullable Object position(NestedField unwritten, LoggedRows share, int rowInShare) {
      if (share.offset() == ParquetEncoder.UNLOGGED) {
        return null;
      }
      return switch (unwritten.name()) {
        case StreamLayout.BUCKET_COLUMN -> Integer.valueOf(share.bucket());
        case StreamLayout.OFFSET_COLUMN -> Long.valueOf(share.offset() + rowInShare);
        default -> null;
      };
    }

    private static Object widen(Object value, Type type) {
      return switch (value) {
        case Integer narrow when type.typeId() == Type.TypeID.LONG -> narrow.longValue();
        case Float narrow when type.typeId() == Type.TypeID.DOUBLE -> narrow.doubleValue();
        default -> value;
      };
    }
  }
}
