package dev.firth.tables.manifest;

import dev.firth.tables.manifest.Manifest.Bounds;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/** Gathers the range of each partition field over a manifest's files. */
final class PartitionRanges {
  private final List<Range> fields;

  PartitionRanges(PartitionSpec spec) {
    fields = spec.partitionType().fields().stream().map(field -> new Range(field.type())).toList();
  }

  void add(StructLike partition) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).add(partition.get(i, Object.class));
    }
  }

  void add(List<Bounds> bounds) {
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).addBounds(bounds.get(i));
    }
  }

  List<Bounds> bounds() {
    return fields.stream().map(Range::bounds).toList();
  }

  private static final class Range {
    private final Type type;
    private boolean hasNull;
    private boolean hasNan;
    private @Nullable Object lower;
    private @Nullable Object upper;

    Range(Type type) {
      this.type = type;
    }

    void add(@Nullable Object value) {
      if (value == null) {
        hasNull = true;
      } else if (NaNUtil.isNaN(value)) {
        hasNan = true;
      } else {
        Comparator<Object> order = Comparators.forType(type.asPrimitiveType());
        lower = lower == null || order.compare(value, lower) < 0 ? value : lower;
        upper = upper == null || order.compare(value, upper) > 0 ? value : upper;
      }
    }

    void addBounds(Bounds bounds) {
      hasNull |= bounds.hasNull();
      hasNan |= Objects.requireNonNullElse(bounds.hasNan(), true);
      addEncoded(bounds.lower());
      addEncoded(bounds.upper());
    }

    Bounds bounds() {
      return new Bounds(hasNull, hasNan, encode(lower), encode(upper));
    }

    private void addEncoded(byte @Nullable [] value) {
      if (value != null) {
        add(Conversions.fromByteBuffer(type, ByteBuffer.wrap(value)));
      }
    }

    private byte @Nullable [] encode(@Nullable Object value) {
      return value == null ? null : ByteBuffers.toByteArray(Conversions.toByteBuffer(type, value));
    }
  }
}
