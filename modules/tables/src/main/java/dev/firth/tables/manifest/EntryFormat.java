package dev.firth.tables.manifest;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.types.Types.StructType;
import org.jspecify.annotations.Nullable;

/** The records of a manifest in Iceberg's format 2. */
public final class EntryFormat {
  static final int EXISTING = 0;
  static final int ADDED = 1;
  static final int DELETED = 2;

  private static final List<Status> STATUSES = List.of(Status.values());
  private static final NestedField STATUS =
      NestedField.required(0, "status", Types.IntegerType.get());
  private static final Schema PATHS =
      new Schema(STATUS, NestedField.required(2, "data_file", StructType.of(DataFile.FILE_PATH)));
  private static final NestedField SNAPSHOT_ID =
      NestedField.optional(1, "snapshot_id", Types.LongType.get());
  private static final NestedField SEQUENCE =
      NestedField.optional(3, "sequence_number", Types.LongType.get());
  private static final Schema SIZES = briefs(DataFile.FILE_PATH, DataFile.FILE_SIZE);
  private static final Schema BOUNDS =
      briefs(
          DataFile.FILE_PATH,
          DataFile.FILE_SIZE,
          DataFile.LOWER_BOUNDS,
          DataFile.UPPER_BOUNDS,
          DataFile.NULL_VALUE_COUNTS);

  private static final Schema BOUNDED =
      new Schema(
          STATUS,
          SEQUENCE,
          NestedField.required(
              2,
              "data_file",
              StructType.of(
                  DataFile.FILE_PATH,
                  DataFile.FILE_SIZE,
                  DataFile.LOWER_BOUNDS,
                  DataFile.UPPER_BOUNDS,
                  DataFile.NULL_VALUE_COUNTS)));

  private static final LoadingCache<StructType, RecordFormat> BY_PARTITION_TYPE =
      Caffeine.newBuilder().maximumSize(1000).executor(Runnable::run).build(EntryFormat::create);

  private EntryFormat() {}

  /** What a manifest's snapshot did with a file, in the order of the format's numbers. */
  public enum Status {
    EXISTING,
    ADDED,
    DELETED
  }

  /** The few fields of an entry that are quick to read. The maps are by column ID. */
  public record Brief(
      Status status,
      boolean namesSnapshot,
      String uri,
      long bytes,
      @Nullable Map<Integer, ByteBuffer> lowerBounds,
      @Nullable Map<Integer, ByteBuffer> upperBounds,
      @Nullable Map<Integer, Long> nullCounts) {}

  /** Passes on all the entries of any manifest, of data or of deletes. */
  @SuppressWarnings("unchecked") // The reader's schema fixes the types of the maps.
  public static void readBriefs(byte[] file, boolean withBounds, Consumer<Brief> action) {
    AvroFile.read(
        file,
        withBounds ? BOUNDS : SIZES,
        r -> {
          StructLike data = r.get(2, StructLike.class);
          action.accept(
              new Brief(
                  STATUSES.get(r.get(0, Integer.class)),
                  r.get(1, Long.class) != null,
                  data.get(0, String.class),
                  data.get(1, Long.class),
                  withBounds ? data.get(2, Map.class) : null,
                  withBounds ? data.get(3, Map.class) : null,
                  withBounds ? data.get(4, Map.class) : null));
        });
  }

  /** A file with its version and bounds. The maps are by column ID. */
  public record Bounded(
      String uri,
      long bytes,
      long sequence,
      @Nullable Map<Integer, ByteBuffer> lowerBounds,
      @Nullable Map<Integer, ByteBuffer> upperBounds,
      @Nullable Map<Integer, Long> nullCounts) {}

  @SuppressWarnings("unchecked") // The reader's schema fixes the types of the maps.
  public static void readBounded(
      byte[] file, Manifest manifest, Status status, Consumer<Bounded> action) {
    AvroFile.read(
        file,
        BOUNDED,
        r -> {
          if (STATUSES.get(r.get(0, Integer.class)) == status) {
            StructLike data = r.get(2, StructLike.class);
            action.accept(
                new Bounded(
                    data.get(0, String.class),
                    data.get(1, Long.class),
                    requireNonNullElse(r.get(1, Long.class), manifest.sequence()),
                    data.get(2, Map.class),
                    data.get(3, Map.class),
                    data.get(4, Map.class)));
          }
        });
  }

  /** Passes on the live files of a data manifest. */
  public static void read(
      byte[] file, Manifest manifest, PartitionSpec spec, Consumer<Entry> action) {
    readAll(
        file,
        manifest,
        spec,
        (status, entry) -> {
          if (status != Status.DELETED) {
            action.accept(entry);
          }
        });
  }

  /** Passes on all the entries of a data manifest. */
  public static void readAll(
      byte[] file, Manifest manifest, PartitionSpec spec, BiConsumer<Status, Entry> action) {
    // A new builder would derive an Avro schema from the spec, and its file would keep it.
    DataFiles.Builder builder = DataFiles.builder(spec);
    AvroFile.read(
        file,
        of(spec).schema(),
        r ->
            action.accept(
                STATUSES.get(r.get(0, Integer.class)),
                new Entry(
                    requireNonNullElse(r.get(1, Long.class), manifest.snapshotId()),
                    requireNonNullElse(r.get(2, Long.class), manifest.sequence()),
                    requireNonNullElse(r.get(3, Long.class), manifest.sequence()),
                    dataFile(r.get(4, StructLike.class), spec, builder))));
  }

  /** The URIs of the live files of any manifest, of data or of deletes. */
  public static List<String> liveUris(byte[] file) {
    List<String> uris = new ArrayList<>();
    forEachLiveUri(file, uris::add);
    return uris;
  }

  public static void forEachLiveUri(byte[] file, Consumer<String> action) {
    AvroFile.read(
        file,
        PATHS,
        r -> {
          if (isLive(r)) {
            action.accept(r.get(1, StructLike.class).get(0, String.class));
          }
        });
  }

  /** Throws if a manifest of this spec could not be written, or read back by its fields' IDs. */
  public static void requireWritable(PartitionSpec spec) {
    var _ = DataFiles.builder(spec);
    var _ = TypeUtil.indexById(of(spec).schema().asStruct());
  }

  static RecordFormat of(PartitionSpec spec) {
    return BY_PARTITION_TYPE.get(spec.partitionType());
  }

  /** An entry around an encoded file. A new file has no sequence numbers, and inherits them. */
  static byte[] encode(
      int status,
      @Nullable Long snapshotId,
      @Nullable Long sequence,
      @Nullable Long fileSequence,
      byte[] file) {
    return AvroFile.encode(
        out -> {
          out.writeInt(status);
          writeOptional(out, snapshotId);
          writeOptional(out, sequence);
          writeOptional(out, fileSequence);
          out.writeFixed(file);
        });
  }

  static byte[] encodeFile(RecordFormat format, DataFile file) {
    StructLike record =
        AvroFile.struct(
            file.content().id(),
            file.location(),
            file.format().name(),
            file.partition(),
            file.recordCount(),
            file.fileSizeInBytes(),
            file.columnSizes(),
            file.valueCounts(),
            file.nullValueCounts(),
            file.nanValueCounts(),
            file.lowerBounds(),
            file.upperBounds(),
            file.keyMetadata(),
            file.splitOffsets(),
            file.equalityFieldIds(),
            file.sortOrderId());
    return AvroFile.encode(out -> format.writer().write(record, out));
  }

  private static Schema briefs(NestedField... fields) {
    return new Schema(
        STATUS, SNAPSHOT_ID, NestedField.required(2, "data_file", StructType.of(fields)));
  }

  private static void writeOptional(Encoder out, @Nullable Long value) throws IOException {
    out.writeIndex(value == null ? 0 : 1);
    if (value != null) {
      out.writeLong(value);
    }
  }

  static boolean isLive(StructLike entry) {
    return entry.get(0, Integer.class) != DELETED;
  }

  @SuppressWarnings("unchecked") // The reader's schema fixes the types of the maps and lists.
  private static DataFile dataFile(StructLike r, PartitionSpec spec, DataFiles.Builder builder) {
    Metrics metrics =
        new Metrics(
            r.get(4, Long.class),
            r.get(6, Map.class),
            r.get(7, Map.class),
            r.get(8, Map.class),
            r.get(9, Map.class),
            r.get(10, Map.class),
            r.get(11, Map.class));
    builder.clear();
    DataFiles.Builder file =
        builder
            .withPath(r.get(1, String.class))
            .withFormat(r.get(2, String.class))
            .withFileSizeInBytes(r.get(5, Long.class))
            .withMetrics(metrics)
            .withEncryptionKeyMetadata(r.get(12, ByteBuffer.class))
            .withSplitOffsets(r.get(13, List.class));
    Integer sortOrderId = r.get(15, Integer.class);
    if (sortOrderId != null) {
      file.withSortOrderId(sortOrderId);
    }
    return (spec.isPartitioned() ? file.withPartition(r.get(3, StructLike.class)) : file).build();
  }

  private static RecordFormat create(StructType partition) {
    StructType file =
        StructType.of(
            DataFile.CONTENT.asRequired(),
            DataFile.FILE_PATH,
            DataFile.FILE_FORMAT,
            NestedField.required(DataFile.PARTITION_ID, DataFile.PARTITION_NAME, partition),
            DataFile.RECORD_COUNT,
            DataFile.FILE_SIZE,
            DataFile.COLUMN_SIZES,
            DataFile.VALUE_COUNTS,
            DataFile.NULL_VALUE_COUNTS,
            DataFile.NAN_VALUE_COUNTS,
            DataFile.LOWER_BOUNDS,
            DataFile.UPPER_BOUNDS,
            DataFile.KEY_METADATA,
            DataFile.SPLIT_OFFSETS,
            DataFile.EQUALITY_IDS,
            DataFile.SORT_ORDER_ID);
    return RecordFormat.of(
        new Schema(
            STATUS,
            SNAPSHOT_ID,
            SEQUENCE,
            NestedField.optional(4, "file_sequence_number", Types.LongType.get()),
            NestedField.required(2, "data_file", file)),
        "manifest_entry",
        "data_file");
  }
}
