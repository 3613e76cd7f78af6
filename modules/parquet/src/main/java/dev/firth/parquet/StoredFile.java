package dev.firth.parquet;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.RowBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** A Parquet file that Firth wrote: what its footer says, and its bytes if it was read whole. */
public final class StoredFile {
  private static final int TRAILER_BYTES = 8;

  /** What a decoded column takes in memory besides its levels and values. */
  private static final int COLUMN_BYTES = 300;

  /** A row group of more levels than this is decoded in windows, which take about as much. */
  private static final int WHOLE_LEVELS = 8 << 20;

  private static final int LEAST_WINDOW = 64;
  private static final int MOST_WINDOW = 4_096;

  /** About the most that the packed levels of one page of each column take together. */
  private static final long PACKED_BYTES = 32 << 20;

  /** One column of a row group. {@code rawBytes} is its size before compression. */
  public record StoredChunk(
      long start, long end, long levels, long nulls, long rawBytes, boolean zstd) {}

  /** A row group. Its chunks lie back to back. */
  public record StoredGroup(int rows, List<StoredChunk> chunks) {
    public long start() {
      return chunks.getFirst().start;
    }

    public long end() {
      return chunks.getLast().end;
    }

    /**
     * How many levels of each column to decode at once, or {@link DecodedColumn#WHOLE}.
     *
     * @param columns its own, and any that are added as nulls
     */
    public int window(int columns) {
      long levels = (long) rows * (columns - chunks.size());
      for (StoredChunk chunk : chunks) {
        levels += chunk.levels;
      }
      return levels <= WHOLE_LEVELS
          ? DecodedColumn.WHOLE
          : Math.clamp(WHOLE_LEVELS / 2 / columns, LEAST_WINDOW, MOST_WINDOW);
    }
  }

  /** Some of the file's bytes, which hold whole row groups or blocks of times. */
  public record Range(long position, int length) {
    public long end() {
      return position + length;
    }
  }

  public final List<StoredGroup> groups = new ArrayList<>();
  public final byte @Nullable [] bytes;
  public final @Nullable String buckets;
  public final Map<Integer, LogTimes> times;
  public final Map<Integer, TimeBlock> timeBlocks;

  private final List<SchemaElement> schema;
  private final long plainBytes;
  private final long groupBytes;
  private final long levelBytes;

  /** Throws {@link IllegalArgumentException} for a file of any other writer or version. */
  public StoredFile(byte[] bytes) {
    this(bytes, bytes.length);
  }

  /** The same from a file's last bytes, which must be at least {@link #footerBytes}. */
  public StoredFile(byte[] tail, long fileBytes) {
    FileMetaData footer = footer(tail);
    if (!ParquetFile.CREATED_BY.equals(footer.getCreated_by())) {
      throw new IllegalArgumentException("The file was written by " + footer.getCreated_by());
    }
    this.bytes = tail.length == fileBytes ? tail : null;
    this.schema = footer.getSchema();
    long end = Footer.magic().length;
    for (var group : footer.getRow_groups()) {
      List<StoredChunk> chunks = new ArrayList<>(group.getColumnsSize());
      for (ColumnChunk column : group.getColumns()) {
        chunks.add(chunk(column.getMeta_data(), end, fileBytes));
        end = chunks.getLast().end;
      }
      if (!groups.isEmpty() && chunks.size() != leaves()) {
        throw new IllegalArgumentException("The row groups differ in their columns");
      }
      groups.add(new StoredGroup(Math.toIntExact(group.getNum_rows()), chunks));
    }
    this.buckets = text(footer, Footer.BUCKETS).orElse(null);
    this.times = text(footer, Footer.TIMES).map(LogTimes::parse).orElse(Map.of());
    long groupsEnd = end;
    this.timeBlocks =
        text(footer, Footer.TIME_BLOCKS)
            .map(text -> TimeBlock.parse(text, groupsEnd, fileBytes))
            .orElse(Map.of());
    this.plainBytes = text(footer, Footer.PLAIN_BYTES).map(Long::valueOf).orElse(0L);
    this.groupBytes = text(footer, Footer.GROUP_BYTES).map(Long::valueOf).orElse(plainBytes);
    this.levelBytes = countLevelBytes();
  }

  /** How many of a file's last bytes hold its footer, given at least its last eight. */
  public static long footerBytes(byte[] tail) {
    int end = tail.length - TRAILER_BYTES;
    int length = end < 0 ? -1 : RowBytes.littleEndian(ByteBuffer.wrap(tail)).getInt(end);
    return Integer.toUnsignedLong(length) + TRAILER_BYTES;
  }

  /** Whether Firth's encoder wrote the file that ends in this footer. */
  public static boolean isOwn(byte[] tail) {
    return ParquetFile.CREATED_BY.equals(footer(tail).getCreated_by());
  }

  /** Whether this is a file of such rows. */
  public boolean holds(Field row) {
    return schema.equals(
        footer(Footer.write(row, List.of(), false, null, "", new TreeMap<>())).getSchema());
  }

  public int leaves() {
    return groups.isEmpty() ? 0 : groups.getFirst().chunks.size();
  }

  /**
   * For each leaf of another file, its place in this one, or -1. There is no answer unless this one
   * has the same columns, or lacks only whole top-level ones that may be null.
   */
  public Optional<int[]> placesOf(StoredFile wider) {
    if (schema.equals(wider.schema)) {
      return Optional.of(IntStream.range(0, leaves()).toArray());
    }
    Map<List<SchemaElement>, int[]> own = columns();
    IntStream.Builder places = IntStream.builder();
    for (Map.Entry<List<SchemaElement>, int[]> column : wider.columns().entrySet()) {
      int[] found = own.remove(column.getKey());
      if (found == null
          && column.getKey().getFirst().getRepetition_type() != FieldRepetitionType.OPTIONAL) {
        return Optional.empty();
      }
      (found == null ? IntStream.of(column.getValue()).map(_ -> -1) : IntStream.of(found))
          .forEach(places);
    }
    return own.isEmpty() ? Optional.of(places.build().toArray()) : Optional.empty();
  }

  /** Each top-level column's part of the schema, with the places of its leaves. */
  private Map<List<SchemaElement>, int[]> columns() {
    Map<List<SchemaElement>, int[]> columns = new LinkedHashMap<>();
    for (int at = 1, leaf = 0; at < schema.size(); ) {
      int from = at;
      int firstLeaf = leaf;
      for (int open = 1; open > 0; at++) {
        open += schema.get(at).getNum_children() - 1;
        leaf += schema.get(at).isSetType() ? 1 : 0;
      }
      columns.put(schema.subList(from, at), IntStream.range(firstLeaf, leaf).toArray());
    }
    return columns;
  }

  public long rows() {
    return groups.stream().mapToLong(StoredGroup::rows).sum();
  }

  /** How much memory its columns take once decoded. */
  public long plainBytes() {
    return plainBytes;
  }

  /** The same in a merge, where each row takes a byte for each leaf that this file lacks. */
  public long plainBytesAmong(int leaves) {
    return plainBytes + rows() * (leaves - leaves());
  }

  /** The part of {@link #plainBytes} that is levels. */
  public long levelBytes() {
    return levelBytes;
  }

  /** The most rows in one of its row groups. */
  public long groupRows() {
    return groups.stream().mapToLong(StoredGroup::rows).max().orElse(0);
  }

  /** The size in the file of its largest row group. */
  public long storedGroupBytes() {
    return groups.stream().mapToLong(group -> group.end() - group.start()).max().orElse(0);
  }

  /** About the most memory that decoding one of its row groups takes. */
  public long groupBytes() {
    long rawBytes =
        groups.stream()
            .mapToLong(group -> group.chunks.stream().mapToLong(StoredChunk::rawBytes).sum())
            .max()
            .orElse(0);
    long inWindows = plainBytes - levelBytes + 2L * WHOLE_LEVELS + Math.min(rawBytes, PACKED_BYTES);
    return Math.min(groupBytes, inWindows) + (long) schema.size() * COLUMN_BYTES;
  }

  /** The same in a merge whose output has so many leaves. */
  public long groupBytesAmong(int leaves) {
    long added = (long) leaves - leaves();
    return groupBytes() + added * COLUMN_BYTES + Math.min(added * groupRows(), WHOLE_LEVELS);
  }

  /** A level takes two bytes within a list or a map, and otherwise one. */
  private long countLevelBytes() {
    long bytes = 0;
    int leaf = 0;
    int openInCollection = 0;
    for (SchemaElement element : schema) {
      boolean repeated = openInCollection > 0;
      if (repeated) {
        openInCollection += element.getNum_children() - 1;
      } else if (element.getRepetition_type() == FieldRepetitionType.REPEATED) {
        openInCollection = element.getNum_children();
      }
      if (element.isSetType() && leaf < leaves()) {
        for (StoredGroup group : groups) {
          bytes += group.chunks.get(leaf).levels * (repeated ? 2 : 1);
        }
        leaf++;
      }
    }
    return Math.min(bytes, plainBytes);
  }

  /** How many bytes after the row groups say when a merged file's rows were logged. */
  public long timeBytes() {
    return timeBlocks.values().stream().mapToLong(block -> block.range().length()).sum();
  }

  private static StoredChunk chunk(ColumnMetaData chunk, long start, long fileBytes) {
    long stated =
        chunk.isSetDictionary_page_offset()
            ? chunk.getDictionary_page_offset()
            : chunk.getData_page_offset();
    long size = chunk.getTotal_compressed_size();
    if (stated != start || size < 0 || size > fileBytes - start) {
      throw new IllegalArgumentException("The footer misplaces " + chunk.getPath_in_schema());
    }
    return new StoredChunk(
        start,
        start + size,
        chunk.getNum_values(),
        chunk.getStatistics().getNull_count(),
        chunk.getTotal_uncompressed_size(),
        chunk.getCodec() == CompressionCodec.ZSTD);
  }

  private static Optional<String> text(FileMetaData footer, String key) {
    return footer.getKey_value_metadata().stream()
        .filter(entry -> Objects.equals(entry.getKey(), key))
        .map(KeyValue::getValue)
        .findFirst();
  }

  private static FileMetaData footer(byte[] tail) {
    long length = footerBytes(tail);
    if (length > tail.length) {
      throw new IllegalArgumentException("The file has no Parquet footer");
    }
    try {
      return Util.readFileMetaData(
          new ArrayInput(tail, tail.length - (int) length, (int) length - TRAILER_BYTES));
    } catch (IOException malformed) {
      throw new IllegalArgumentException("The file's footer is malformed", malformed);
    }
  }
}
