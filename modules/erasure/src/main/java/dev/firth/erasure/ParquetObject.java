package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.MergeReads;
import dev.firth.compaction.ObstacleException;
import dev.firth.parquet.ParquetFile;
import dev.firth.parquet.StoredFile;
import dev.firth.parquet.footer.Footers;
import dev.firth.parquet.footer.Misfit;
import dev.firth.parquet.footer.StoredValues;
import dev.firth.parquet.pages.ChunkDecoder;
import dev.firth.parquet.pages.PageReads;
import dev.firth.parquet.pages.PageWalk;
import dev.firth.parquet.standard.StandardColumn;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of any writer, read from the store by the rules of imports, a few pages at a time.
 * The statistics in its footer are not used, since they may be false.
 */
final class ParquetObject {
  /** A smaller file is read whole, in one request. */
  private static final int TAIL_BYTES = 128 << 10;

  /**
   * What a node's open files share.
   *
   * @param footers bounds the memory of their parsed footers
   * @param positions bounds that of their sets of positions, which take about a byte for each row
   */
  record Source(Context context, MergeReads reads, PageReads pages, Gate footers, Gate positions) {
    Source(Context context, MergeReads reads, PageReads pages, Gate footers) {
      this(context, reads, pages, footers, new Gate(footers.limit()));
    }
  }

  /** A row group, and the position in the file of its first row. */
  record Group(RowGroup metadata, int firstRow, int rows) {
    /** Those of a file's positions that lie in it, counted from its start. */
    BitSet within(BitSet positions) {
      return positions.get(firstRow, firstRow + rows);
    }
  }

  /** What one row group has of one column. */
  record Chunk(Group group, StandardColumn column, ColumnMetaData metadata, ChunkDecoder decoder) {}

  private final Source source;
  private final String uri;
  private final long size;
  private final byte[] tail;
  private final FileMetaData footer;
  private final List<Group> groups = new ArrayList<>();
  private final int rows;

  private ParquetObject(Source source, String uri, long size, byte[] tail) {
    this.source = source;
    this.uri = uri;
    this.size = size;
    this.tail = tail;
    this.footer = Footers.parse(tail, size);
    long leaves = footer.getSchema().stream().skip(1).filter(e -> e.getNum_children() == 0).count();
    long mostRows = Math.min(Integer.MAX_VALUE, source.pages.maxClaimBytes());
    int row = 0;
    for (RowGroup group : footer.getRow_groups()) {
      if (group.getNum_rows() > mostRows - row) {
        throw new Misfit("it has more than the %d rows that this node has room for", mostRows);
      } else if (group.getNum_rows() > 0) {
        if (group.getColumnsSize() != leaves) {
          throw new Misfit("a row group does not have the schema's columns");
        }
        groups.add(new Group(group, row, (int) group.getNum_rows()));
        row += groups.getLast().rows;
      }
    }
    this.rows = row;
  }

  /**
   * Reads the footer, and holds its memory until the work has ended. Fails with an {@link
   * ObstacleException} if the file cannot be read.
   */
  static <T> CompletableFuture<T> use(
      Source source, String uri, long size, Function<ParquetObject, CompletableFuture<T>> work) {
    if (source.context.storage().key(uri).isEmpty()) {
      return failedFuture(new ObstacleException(uri + " lies outside the cluster's store"));
    }
    return tail(source, uri, size, (int) Math.min(size, TAIL_BYTES))
        .thenCompose(first -> use(source, uri, size, first, work))
        .exceptionallyCompose(
            error ->
                failedFuture(
                    // An obstacle is stored, so it must not quote a row.
                    Futures.cause(error) instanceof Misfit misfit
                        ? new ObstacleException(uri + " cannot be read: " + misfit.summary())
                        : error));
  }

  private static <T> CompletableFuture<T> use(
      Source source,
      String uri,
      long size,
      byte[] first,
      Function<ParquetObject, CompletableFuture<T>> work) {
    Loop loop = source.context.loop();
    int needed = Footers.tailBytes(first, size);
    long memory = (long) needed * Footers.PARSED_BYTES_PER_BYTE;
    Supplier<CompletableFuture<T>> open =
        () ->
            (needed > first.length ? tail(source, uri, size, needed) : completedFuture(first))
                .thenCompose(
                    tail -> loop.background(() -> new ParquetObject(source, uri, size, tail)))
                .thenCompose(
                    file ->
                        source.pages.withRoom(source.positions, file.rows, () -> work.apply(file)));
    return source.pages.withRoom(source.footers, memory, open);
  }

  private static CompletableFuture<byte[]> tail(Source source, String uri, long size, int length) {
    return source
        .reads
        .range(uri, size, size - length, length)
        .thenApply(
            bytes -> {
              if (bytes.length != length) {
                throw new Misfit("it is missing, or has been cut short");
              }
              return bytes;
            });
  }

  int rows() {
    return rows;
  }

  /** The positions of all its rows. */
  BitSet positions() {
    BitSet all = new BitSet(rows);
    all.set(0, rows);
    return all;
  }

  List<Group> groups() {
    return groups;
  }

  boolean hasPositionDeletes() {
    return footer.getSchema().stream()
        .anyMatch(e -> e.getField_id() == MetadataColumns.DELETE_FILE_PATH.fieldId());
  }

  /** The file as compaction reads it, if Firth's own encoder wrote it. */
  Optional<StoredFile> asStoredFile() {
    return ParquetFile.CREATED_BY.equals(footer.getCreated_by())
        ? Optional.of(new StoredFile(tail, size))
        : Optional.empty();
  }

  /** In Parquet's depth-first form. */
  List<SchemaElement> schema() {
    return footer.getSchema();
  }

  Chunk chunk(Group group, FileFields.Selection selection, int column) {
    StandardColumn standard = selection.schema().columns().get(column);
    return new Chunk(
        group,
        standard,
        group.metadata.getColumns().get(selection.leaves().get(column)).getMeta_data(),
        standard.decoder(List.of(), footer.getCreated_by()));
  }

  /**
   * Passes on, off the loop, a field's value in Iceberg's internal form at each of the positions.
   * The field lies in no list or map. If the file lacks it, its values are null.
   */
  CompletableFuture<Void> scan(
      Schema schema,
      @Nullable NameMapping mapping,
      int fieldId,
      BitSet positions,
      ObjIntConsumer<@Nullable Object> action) {
    return scan(schema, mapping, positions, Map.of(fieldId, action));
  }

  /** The same for several fields, by their IDs, in one pass over the file. */
  CompletableFuture<Void> scan(
      Schema schema,
      @Nullable NameMapping mapping,
      BitSet positions,
      Map<Integer, ObjIntConsumer<@Nullable Object>> actions) {
    List<ChunkValues> scanners = new ArrayList<>();
    BiConsumer<Integer, ObjIntConsumer<@Nullable Object>> plan =
        (fieldId, action) -> {
          var selection = FileFields.select(schema(), List.of(schema), mapping, fieldId::equals);
          if (selection.leaves().isEmpty()) {
            positions.stream().forEach(position -> action.accept(null, position));
            return;
          }
          groups.stream()
              .filter(group -> !group.within(positions).isEmpty())
              .map(group -> chunk(group, selection, 0))
              .forEach(
                  chunk ->
                      scanners.add(scanner(chunk, schema.findType(fieldId), positions, action)));
        };
    return source
        .context
        .loop()
        .background(
            () -> {
              actions.forEach(plan);
              return scanners;
            })
        .thenCompose(this::visit);
  }

  private static ChunkValues scanner(
      Chunk chunk, Type type, BitSet positions, ObjIntConsumer<@Nullable Object> action) {
    return new ChunkValues(
        chunk, chunk.group.within(positions), PageWalk.Position.startOf(chunk.metadata)) {
      @Override
      void take(int row, @Nullable Object value, int repetition, int definition) {
        action.accept(
            value == null ? null : StoredValues.internal(type, value), chunk.group.firstRow + row);
      }
    };
  }

  CompletableFuture<Void> visit(List<? extends PageWalk.Visitor> visitors) {
    return source.pages.visit(this::read, visitors);
  }

  private CompletableFuture<byte[]> read(long offset, int length) {
    long inTail = offset - (size - tail.length);
    return inTail >= 0
        ? completedFuture(Arrays.copyOfRange(tail, (int) inTail, (int) inTail + length))
        : source.reads.range(uri, size, offset, length);
  }
}
