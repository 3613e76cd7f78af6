package dev.firth.upkeep;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.rows.parquet.ParquetFile;
import dev.firth.rows.parquet.StoredFile;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.tables.Definition;
import dev.firth.tables.head.Waves;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.parquet.ParquetMetricsRowGroupFilter;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of any writer, read from the store with Iceberg's reader. It fetches only the row
 * groups and columns that a scan needs, a few at a time.
 */
final class ParquetObject {
  /** Neighbouring row groups are read together up to this size. */
  private static final long SLICE_BYTES = 8 << 20;

  /** Iceberg's reader takes in all of a file of up to this size. */
  private static final long WHOLE_BYTES = 1 << 20;

  /**
   * What all of a node's scans share.
   *
   * @param memory bounds the bytes that they have fetched, which the reader copies once more
   */
  record Source(Context context, MergeReads reads, Gate memory) {}

  /** Consecutive row groups, and the position of their first row. */
  record Slice(List<BlockMetaData> groups, int firstRow) {
    long bytes() {
      return groups.stream().mapToLong(BlockMetaData::getCompressedSize).sum();
    }

    long endRow() {
      return firstRow + groups.stream().mapToLong(BlockMetaData::getRowCount).sum();
    }
  }

  private record Range(long start, long end) {}

  private final Source source;
  private final String uri;
  private final long size;
  private final byte[] tail;
  private final ParquetMetadata footer;
  private final @Nullable NameMapping mapping;
  private final MessageType type;
  private final Map<Integer, ?> constants;

  private ParquetObject(
      Source source,
      Definition table,
      String uri,
      long size,
      byte[] tail,
      Map<Integer, ?> constants)
      throws IOException {
    this.source = source;
    this.uri = uri;
    this.size = size;
    this.tail = tail;
    this.constants = constants;
    long footerBytes = StoredFile.footerBytes(tail);
    if (footerBytes > tail.length) {
      throw new ObstacleException(uri + " is missing, or is not a whole Parquet file");
    }
    this.footer =
        new ParquetMetadataConverter()
            .fromParquetMetadata(
                Util.readFileMetaData(
                    new ByteArrayInputStream(
                        tail, tail.length - (int) footerBytes, (int) footerBytes)));
    String names = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    this.mapping = names == null ? null : NameMappingParser.fromJson(names);
    MessageType stored = footer.getFileMetaData().getSchema();
    this.type =
        ParquetSchemaUtil.hasIds(stored)
            ? stored
            : mapping != null
                ? ParquetSchemaUtil.applyNameMapping(stored, mapping)
                : ParquetSchemaUtil.addFallbackIds(stored);
  }

  /**
   * Reads the footer. This and every scan fail with an {@link ObstacleException} if the file cannot
   * be decoded.
   *
   * @param constants by field ID, the values of columns that the file may leave to its partition
   */
  static CompletableFuture<ParquetObject> open(
      Source source, Definition table, String uri, long size, Map<Integer, ?> constants) {
    if (source.context.storage().key(uri).isEmpty()) {
      return failedFuture(new ObstacleException(uri + " lies outside the cluster's store"));
    }
    return source
        .reads
        .tail(uri, size)
        .thenCompose(
            tail ->
                decode(
                    source,
                    uri,
                    () -> new ParquetObject(source, table, uri, size, tail, constants)));
  }

  boolean hasPositionDeletes() {
    return type.getFields().stream()
        .map(Type::getId)
        .anyMatch(id -> id != null && id.intValue() == MetadataColumns.DELETE_FILE_PATH.fieldId());
  }

  /** The file as compaction reads it, if Firth's own encoder wrote it. */
  Optional<StoredFile> asStoredFile() {
    return ParquetFile.CREATED_BY.equals(footer.getFileMetaData().getCreatedBy())
        ? Optional.of(new StoredFile(tail, size))
        : Optional.empty();
  }

  /**
   * Passes on, off the loop, the rows and positions of all row groups that the filter may match.
   */
  CompletableFuture<Void> scan(Schema columns, Expression filter, ObjIntConsumer<Record> action) {
    return decode(source, uri, () -> slices(columns, filter))
        .thenCompose(slices -> Waves.each(slices, 1, slice -> scan(slice, columns, action)));
  }

  /** The row groups that the filter may match. */
  List<Slice> slices(Schema columns, Expression filter) {
    boolean inFile = Collections.disjoint(constants.keySet(), columns.idToName().keySet());
    var bounds =
        new ParquetMetricsRowGroupFilter(columns, inFile ? filter : Expressions.alwaysTrue());
    List<Slice> slices = new ArrayList<>();
    int row = 0;
    for (BlockMetaData group : footer.getBlocks()) {
      if (bounds.shouldRead(type, group)) {
        if (slices.isEmpty()
            || slices.getLast().endRow() != row
            || slices.getLast().bytes() + group.getCompressedSize() > SLICE_BYTES) {
          slices.add(new Slice(new ArrayList<>(), row));
        }
        slices.getLast().groups.add(group);
      }
      row = Math.toIntExact(row + group.getRowCount());
    }
    return slices;
  }

  CompletableFuture<Void> scan(Slice slice, Schema columns, ObjIntConsumer<Record> action) {
    List<Range> ranges = size <= WHOLE_BYTES ? List.of(new Range(0, size)) : ranges(slice, columns);
    long bytes = ranges.stream().mapToLong(range -> range.end - range.start).sum();
    if (bytes > source.memory.limit()) {
      return failedFuture(
          new ObstacleException(
              "%s has a row group of %d MiB, and the node can read %d. Give the nodes more memory, or rewrite the file with an engine"
                  .formatted(uri, bytes >> 20, source.memory.limit() >> 20)));
    }
    FetchedRanges input = new FetchedRanges(uri, size, tail);
    return source.memory.run(
        bytes,
        () ->
            Futures.each(ranges, range -> fetch(range, input))
                .thenCompose(_ -> decode(source, uri, () -> read(input, slice, columns, action)))
                .thenAccept(
                    end -> {
                      if (end != slice.endRow()) {
                        throw new ObstacleException(
                            uri + " does not have the rows that its footer lists");
                      }
                    }));
  }

  private CompletableFuture<Void> fetch(Range range, FetchedRanges input) {
    return range.start >= size - tail.length
        ? Futures.done()
        : source
            .reads
            .range(uri, size, range.start, (int) (range.end - range.start))
            .thenAccept(bytes -> input.add(range.start, bytes));
  }

  /** Where the chunks of these top-level columns lie. */
  private List<Range> ranges(Slice slice, Schema columns) {
    List<Range> ranges = new ArrayList<>();
    for (BlockMetaData group : slice.groups) {
      for (ColumnChunkMetaData chunk : group.getColumns()) {
        var id = type.getType(chunk.getPath().toArray()[0]).getId();
        if (id != null && columns.findField(id.intValue()) != null) {
          long start = chunk.getStartingPos();
          boolean joins = !ranges.isEmpty() && ranges.getLast().end == start;
          ranges.add(
              new Range(joins ? ranges.removeLast().start : start, start + chunk.getTotalSize()));
        }
      }
    }
    return ranges;
  }

  /** Returns the position after the last row. The reader picks row groups by their midpoints. */
  private long read(InputFile input, Slice slice, Schema columns, ObjIntConsumer<Record> action)
      throws IOException {
    long start = slice.groups.getFirst().getStartingPos();
    BlockMetaData last = slice.groups.getLast();
    int position = slice.firstRow;
    try (CloseableIterable<Record> rows =
        Parquet.read(input)
            .project(columns)
            .split(start, last.getStartingPos() + last.getCompressedSize() - start)
            .withNameMapping(mapping)
            .createReaderFunc(file -> GenericParquetReaders.buildReader(columns, file, constants))
            .build()) {
      for (Record row : rows) {
        action.accept(row, position++);
      }
    }
    return position;
  }

  /** A library's message may quote a row, so the obstacle, which is stored, gives only its type. */
  private static <T> CompletableFuture<T> decode(Source source, String uri, Callable<T> step) {
    return source
        .context
        .loop()
        .background(
            () -> {
              try {
                return step.call();
              } catch (ObstacleException e) {
                throw e;
              } catch (IOException | RuntimeException e) {
                throw new ObstacleException(
                    "%s cannot be decoded (%s)".formatted(uri, e.getClass().getSimpleName()), e);
              }
            });
  }
}
