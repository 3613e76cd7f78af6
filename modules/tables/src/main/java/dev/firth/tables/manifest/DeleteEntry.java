package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.jspecify.annotations.Nullable;

/**
 * An entry in a manifest of delete files.
 *
 * @param holdsValues whether the file has values of the table's columns, and not only positions
 * @param listsColumns whether the entry says which columns the file has. If not, it may hold
 *     values.
 * @param partition as a path, such as {@code robot=17}; empty if it has none
 * @param firstPath a lower bound on the data files that it names, if known
 * @param lastPath an upper bound
 */
public record DeleteEntry(
    String uri,
    long bytes,
    long sequence,
    boolean live,
    boolean byEquality,
    boolean holdsValues,
    boolean listsColumns,
    String partition,
    @Nullable String firstPath,
    @Nullable String lastPath) {
  private static final int PATH_ID = MetadataColumns.DELETE_FILE_PATH.fieldId();
  private static final Set<Integer> POSITION_IDS =
      Set.of(PATH_ID, MetadataColumns.DELETE_FILE_POS.fieldId());

  public static List<DeleteEntry> readAll(byte[] file, Manifest manifest, PartitionSpec spec) {
    List<DeleteEntry> entries = new ArrayList<>();
    AvroFile.read(
        file,
        EntryFormat.of(spec).schema(),
        entry -> {
          StructLike data = entry.get(4, StructLike.class);
          Map<?, ?> columns = data.get(6, Map.class);
          boolean byEquality = data.get(0, Integer.class) != FileContent.POSITION_DELETES.id();
          entries.add(
              new DeleteEntry(
                  data.get(1, String.class),
                  data.get(5, Long.class),
                  requireNonNullElse(entry.get(2, Long.class), manifest.sequence()),
                  entry.get(0, Integer.class) != EntryFormat.DELETED,
                  byEquality,
                  byEquality || (columns != null && !POSITION_IDS.containsAll(columns.keySet())),
                  columns != null && !columns.isEmpty(),
                  partition(spec, data.get(3, StructLike.class)),
                  path(data.get(10, Map.class)),
                  path(data.get(11, Map.class))));
        });
    return entries;
  }

  /** A file's partition, as {@link #partition()} gives it. */
  public static String partition(PartitionSpec spec, StructLike values) {
    return spec.isPartitioned() ? spec.partitionToPath(values) : "";
  }

  /** Whether it is an equality delete, and no file of these data manifests is old enough for it. */
  public boolean isSpentEquality(List<Manifest> data) {
    return byEquality
        && data.stream().noneMatch(m -> m.liveFiles() > 0 && m.minSequence() < sequence);
  }

  /** The URI of the one data file that it names, if its bounds show that. */
  public @Nullable String onlyPath() {
    return firstPath != null && firstPath.equals(lastPath) ? firstPath : null;
  }

  /** False only if it deletes no position in that data file. */
  public boolean mayApplyTo(String dataUri, long dataSequence) {
    Comparator<CharSequence> order = Comparators.charSequences();
    return live
        && sequence >= dataSequence
        && (firstPath == null || order.compare(firstPath, dataUri) <= 0)
        && (lastPath == null || order.compare(lastPath, dataUri) >= 0);
  }

  private static @Nullable String path(@Nullable Map<?, ?> bounds) {
    return bounds != null && bounds.get(PATH_ID) instanceof ByteBuffer bound
        ? UTF_8.decode(bound.duplicate()).toString()
        : null;
  }
}
