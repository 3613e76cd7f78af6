package dev.firth.cli.table;

import dev.firth.tables.Conditions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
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
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.util.PartitionUtil;

/** Reads a scan's rows with Iceberg's own reader, oldest file first. */
public final class TableRows {
  /** Files up to this size are fetched whole and ahead of time, which hides the store's latency. */
  private static final long SMALL_FILE_BYTES = 8 << 20;

  private static final int FILES_AHEAD = 16;

  private record Opened(FileScanTask task, InputFile file) {}

  private final TableScan scan;
  private final Conditions conditions;
  private final FileIO io;

  public TableRows(TableScan scan, Conditions conditions) {
    this.scan = scan.filter(conditions.filter());
    this.conditions = conditions;
    io = scan.table().io();
  }

  /** Offers each row that matches, with at least the selected columns, until one is declined. */
  public void read(Predicate<Record> wantsMore) {
    read(plan(), wantsMore);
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
    read(toRead, _ -> rows.incrementAndGet() > 0);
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

  private void read(List<FileScanTask> tasks, Predicate<Record> wantsMore) {
    var _ =
        tasks.stream()
            .sorted(Comparator.comparing(task -> task.file().dataSequenceNumber()))
            .gather(Gatherers.mapConcurrent(FILES_AHEAD, this::open))
            .allMatch(opened -> read(opened, wantsMore));
  }

  private Opened open(FileScanTask task) {
    InputFile file = io.newInputFile(task.file());
    if (task.file().fileSizeInBytes() > SMALL_FILE_BYTES) {
      return new Opened(task, file);
    }
    try (InputStream in = file.newStream()) {
      return new Opened(task, new InMemoryInputFile(file.location(), in.readAllBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean read(Opened opened, Predicate<Record> wantsMore) {
    Schema schema = scan.schema();
    LongPredicate deleted =
        new DeletedRows(scan.table()).in(opened.task(), keys -> rows(opened, keys));
    Predicate<StructLike> matches = conditions.matcher(schema);
    InternalRecordWrapper comparable = new InternalRecordWrapper(schema.asStruct());
    try (CloseableIterable<Record> rows = rows(opened, schema)) {
      long position = 0;
      for (Record row : rows) {
        if (!deleted.test(position++)
            && matches.test(comparable.wrap(row))
            && !wantsMore.test(row)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every row of the file, in order. */
  private CloseableIterable<Record> rows(Opened opened, Schema schema) {
    // A file that an engine has added may leave its identity partition's column out.
    Map<Integer, ?> constants =
        PartitionUtil.constantsMap(opened.task(), IdentityPartitionConverters::convertConstant);
    Parquet.ReadBuilder reader =
        Parquet.read(opened.file())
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
