package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/**
 * An entry in a manifest of delete files.
 *
 * @param holdsValues whether the file has values of the table's columns, and not only positions
 * @param firstPath a lower bound on the data files that it names, if known
 * @param lastPath an upper bound
 */
public record DeleteEntry(
    String uri,
    long bytes,
    long sequence,
    boolean live,
    boolean holdsValues,
    @Nullable String firstPath,
    @Nullable String lastPath) {
  private static final Schema FIELDS =
      new Schema(
          NestedField.required(0, "status", Types.IntegerType.get()),
          NestedField.optional(3, "sequence_number", Types.LongType.get()),
          NestedField.required(
              2,
              "data_file",
              StructType.of(
                  DataFile.CONTENT,
                  DataFile.FILE_PATH,
                  DataFile.FILE_SIZE,
                  DataFile.COLUMN_SIZES,
                  DataFile.LOWER_BOUNDS,
                  DataFile.UPPER_BOUNDS)));
  private static final int PATH_ID = MetadataColumns.DELETE_FILE_PATH.fieldId();
  private static final Set<Integer> POSITION_IDS =
      Set.of(PATH_ID, MetadataColumns.DELETE_FILE_POS.fieldId());

  public static List<DeleteEntry> readAll(byte[] file, Manifest manifest) {
    List<DeleteEntry> entries = new ArrayList<>();
    AvroFile.read(
        file,
        FIELDS,
        entry -> {
          StructLike data = entry.get(2, StructLike.class);
          Map<?, ?> columns = data.get(3, Map.class);
          entries.add(
              new DeleteEntry(
                  data.get(1, String.class),
                  data.get(2, Long.class),
                  requireNonNullElse(entry.get(1, Long.class), manifest.sequence()),
                  entry.get(0, Integer.class) != EntryFormat.DELETED,
                  data.get(0, Integer.class) != FileContent.POSITION_DELETES.id()
                      || (columns != null && !POSITION_IDS.containsAll(columns.keySet())),
                  path(data.get(4, Map.class)),
                  path(data.get(5, Map.class))));
        });
    return entries;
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
