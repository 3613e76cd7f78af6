package dev.firth.tables.manifest;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Takes out of an entry the bounds that make engines delete or miss rows. Releases up to 0.2 wrote
 * three kinds: of UUIDs, which Iceberg's Java library orders in its own way; of a {@code fixed}
 * that were cut, which it takes for values; and with no null count, which it takes for zero.
 */
public final class SoundBounds {
  private SoundBounds() {}

  /** The entry itself if none of its bounds misleads. */
  public static Entry of(Entry entry, Schema schema, PartitionSpec spec) {
    DataFile file = entry.file();
    Set<Integer> misleading =
        Stream.of(orNone(file.lowerBounds()), orNone(file.upperBounds()))
            .flatMap(bounds -> bounds.entrySet().stream())
            .filter(bound -> misleads(file, schema, bound.getKey(), bound.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    if (misleading.isEmpty()) {
      return entry;
    }
    Metrics metrics =
        new Metrics(
            file.recordCount(),
            file.columnSizes(),
            file.valueCounts(),
            file.nullValueCounts(),
            file.nanValueCounts(),
            without(file.lowerBounds(), misleading),
            without(file.upperBounds(), misleading));
    DataFile sound = DataFiles.builder(spec).copy(file).withMetrics(metrics).build();
    return new Entry(entry.snapshotId(), entry.sequence(), entry.fileSequence(), sound);
  }

  private static boolean misleads(DataFile file, Schema schema, int id, ByteBuffer bound) {
    Types.NestedField column = schema.findField(id);
    return column != null
        && (column.type() instanceof Types.UUIDType
            || (column.type() instanceof Types.FixedType fixed
                && bound.remaining() != fixed.length())
            || !orNone(file.nullValueCounts()).containsKey(id));
  }

  private static Map<Integer, ByteBuffer> without(
      @Nullable Map<Integer, ByteBuffer> bounds, Set<Integer> ids) {
    Map<Integer, ByteBuffer> left = new TreeMap<>(orNone(bounds));
    left.keySet().removeAll(ids);
    return left;
  }

  private static <V> Map<Integer, V> orNone(@Nullable Map<Integer, V> map) {
    return requireNonNullElse(map, Map.of());
  }
}
