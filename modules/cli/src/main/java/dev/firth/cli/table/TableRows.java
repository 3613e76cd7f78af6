package dev.firth.cli.table;

import dev.firth.tables.Conditions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PartitionUtil;

/** Reads a scan's rows with Iceberg's own reader, oldest file first. */
public final class TableRows {
  /** A piece's row groups reach past its ends, and should still fit one block. */
  private static final long PIECE_BYTES = BlockFile.BLOCK_BYTES * 3 / 4;

  private static final int LINES_BYTES = 64 << 10;

  /** The row groups of a file whose middles lie in a range. */
  private record Piece(FileScanTask task, long start, long length) {
    /** The last range has no end, so a wrong size in a footer can hide no row group. */
    long reach() {
      return start + length < task.file().fileSizeInBytes() ? length : Long.MAX_VALUE - start;
    }
  }

  private interface RowAction {
    void accept(Record row) throws InterruptedException;
  }

  private final TableScan scan;
  private final Conditions conditions;
  private final FileIO io;

  /** Reads these columns, and those of the conditions. */
  public TableRows(TableScan whole, List<String> columns, Conditions conditions) {
    Schema schema = whole.schema();
    List<String> read = new ArrayList<>(columns);
    conditions.terms().forEach(term -> read.add(schema.findColumnName(term.fieldId())));
    List<Conditions.Term> pruning =
        conditions.terms().stream()
            .filter(term -> !isTruncatedInteger(whole, term.fieldId()))
            .toList();
    this.scan = whole.select(read).filter(Conditions.of(schema, pruning).filter());
    this.conditions = conditions;
    io = scan.table().io();
  }

  /**
   * Iceberg's truncation wraps around at the least integers, and would then skip the wrong files.
   */
  private static boolean isTruncatedInteger(TableScan scan, int fieldId) {
    Type type = scan.schema().findType(fieldId);
    return (type instanceof Types.IntegerType || type instanceof Types.LongType)
        && scan.table().specs().values().stream()
            .flatMap(spec -> spec.getFieldsBySourceId(fieldId).stream())
            .anyMatch(field -> field.transform().toString().startsWith("truncate"));
  }

  /** Offers the rows that match as whole lines of JSON, some at a time, until they are declined. */
  public void read(List<String> columns, Predicate<byte[]> wantsMore) {
    ReadAhead.run(
        pieces(plan()), Piece::length, (piece, sink) -> print(piece, columns, sink), wantsMore);
  }

  /** It asks the manifests, since the totals that an engine puts in a summary may be wrong. */
  public long count() {
    List<FileScanTask> toRead = new ArrayList<>();
    AtomicLong rows = new AtomicLong();
    boolean all = conditions.filter().op() == Expression.Operation.TRUE;
    for (FileScanTask task : plan()) {
      if (all && task.deletes().isEmpty()) {
        rows.addAndGet(task.file().recordCount());
      } else {
        toRead.add(task);
      }
    }
    ReadAhead.run(
        pieces(toRead),
        Piece::length,
        (piece, _) -> rows.addAndGet(forEach(piece, _ -> {})),
        _ -> true);
    return rows.get();
  }

  private List<FileScanTask> plan() {
    List<FileScanTask> tasks = new ArrayList<>();
    try (CloseableIterable<FileScanTask> planned = scan.planFiles()) {
      planned.forEach(tasks::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return tasks;
  }

  private static List<Piece> pieces(List<FileScanTask> tasks) {
    tasks.sort(Comparator.comparing(task -> task.file().dataSequenceNumber()));
    List<Piece> pieces = new ArrayList<>();
    for (FileScanTask task : tasks) {
      long size = task.file().fileSizeInBytes();
      // Deleted rows are found by counting from the file's first.
      long step = task.deletes().isEmpty() && size > BlockFile.BLOCK_BYTES ? PIECE_BYTES : size;
      long start = 0;
      do {
        pieces.add(new Piece(task, start, step));
        start += step;
      } while (start < size);
    }
    return pieces;
  }

  private void print(Piece piece, List<String> columns, ReadAhead.Sink sink)
      throws InterruptedException {
    JsonLines lines = new JsonLines(scan.schema(), columns);
    forEach(
        piece,
        row -> {
          lines.add(row);
          if (lines.bytes() >= LINES_BYTES) {
            sink.add(lines.take());
          }
        });
    sink.add(lines.take());
  }

  /** Hands over each row that matches, and returns how many do. */
  private long forEach(Piece piece, RowAction action) throws InterruptedException {
    Schema schema = scan.schema();
    InputFile file = new BlockFile(io.newInputFile(piece.task().file()));
    LongPredicate deleted =
        new DeletedRows(scan.table()).in(piece.task(), keys -> rows(piece, file, keys));
    Predicate<StructLike> matches = conditions.matcher(schema);
    InternalRecordWrapper comparable = new InternalRecordWrapper(schema.asStruct());
    try (CloseableIterable<Record> rows = rows(piece, file, schema)) {
      long position = 0;
      long count = 0;
      for (Record row : rows) {
        if (!deleted.test(position++) && matches.test(comparable.wrap(row))) {
          action.accept(row);
          count++;
        }
      }
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every row of the piece, in order. */
  private CloseableIterable<Record> rows(Piece piece, InputFile input, Schema schema) {
    // A file that an engine has added may leave its identity partition's column out.
    Map<Integer, ?> constants =
        PartitionUtil.constantsMap(piece.task(), IdentityPartitionConverters::convertConstant);
    Parquet.ReadBuilder reader =
        Parquet.read(input)
            .split(piece.start(), piece.reach())
            .project(schema)
            .createReaderFunc(file -> GenericParquetReaders.buildReader(schema, file, constants));
    // Imported files need not have field IDs.
    String mapping = scan.table().properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      reader.withNameMapping(NameMappingParser.fromJson(mapping));
    }
    return reader.build();
  }
}
