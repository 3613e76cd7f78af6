package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.FailedCompactionFiles;
import dev.firth.compaction.Merger;
import dev.firth.compaction.ObstacleException;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.store.Listed;
import dev.firth.tables.TableFiles.LiveFile;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.UpkeepRules.MaxAge;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileFormat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes sure of the age of a file that its bounds say is old. */
final class FileAges {
  /** The time of a file that retention must keep. */
  static final long NEVER = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(FileAges.class);

  /**
   * What a file's entry in a manifest says.
   *
   * @param mayHaveFillers whether a rescued row may have been given the time zero
   */
  record Claim(LiveFile live, long newestMs, boolean mayHaveFillers) {
    static Claim of(Definition table, MaxAge age, LiveFile live) {
      DataFile file = live.file();
      // The column may have been renamed or dropped since.
      boolean mayHaveFillers =
          StreamLayout.everNamed(WriteRules.BAD_REASON_COLUMN, table.schemas().values()).stream()
                  .anyMatch(
                      reason ->
                          file.nullValueCounts().getOrDefault(reason.fieldId(), 0L)
                              < file.recordCount())
              && age.mayHaveZero(file.lowerBounds());
      return new Claim(
          live.withoutMetrics(),
          age.newestMs(file.upperBounds(), file.nullValueCounts()),
          mayHaveFillers);
    }
  }

  private final Context context;
  private final ParquetObject.Source source;
  private final FileEraser eraser;
  private final FailedCompactionFiles leftovers;

  FileAges(
      Context context,
      ParquetObject.Source source,
      FileEraser eraser,
      FailedCompactionFiles leftovers) {
    this.eraser = eraser;
    this.leftovers = leftovers;
    this.context = context;
    this.source = source;
  }

  /** The time of the file's newest row. A rescued row without a time is as old as its file. */
  CompletableFuture<Long> newestMs(Definition table, MaxAge age, Claim claim) {
    DataFile file = claim.live().file();
    boolean trusted =
        file.format() != FileFormat.PARQUET
            || DataKey.parse(context.storage().uri(table.dataPrefix()), file.location())
                .isPresent();
    return (trusted ? completedFuture(claim.newestMs()) : read(table, age, file))
        .thenCompose(
            newestMs ->
                claim.mayHaveFillers()
                    ? writtenMs(file).thenApply(writtenMs -> Math.max(newestMs, writtenMs))
                    : completedFuture(newestMs));
  }

  /**
   * For a file with rows whose time is null, or lay ahead when it was written. Once that is due, it
   * moves the rows that are too old into a file of their own. The table keeps the same rows.
   * Answers with the time that the cutoff must pass for it to be due.
   */
  CompletableFuture<Long> splitOffOld(Definition table, MaxAge age, LiveFile live, long cutoffMs) {
    BitSet old = new BitSet();
    BitSet others = new BitSet();
    LongSummaryStatistics past = new LongSummaryStatistics();
    AtomicLong dueMs = new AtomicLong();
    Merger.Job job = new Merger.Job(table, context.owners().incarnation());
    ObjIntConsumer<@Nullable Object> sort =
        (value, row) -> {
          long timeMs = MaxAge.timeMs(value);
          (timeMs < cutoffMs ? old : others).set(row);
          if (timeMs <= cutoffMs + age.ms()) {
            past.accept(timeMs);
          }
        };
    Function<ParquetObject, CompletableFuture<List<NewFile>>> copies =
        file ->
            splitDueMs(live.file(), past, age, cutoffMs)
                .thenAccept(dueMs::set)
                .thenCompose(
                    _ ->
                        Batched.flatMap(
                            dueMs.get() < cutoffMs ? List.of(others, old) : List.of(),
                            1,
                            omitted -> eraser.copy(job, live, file, omitted)));
    return scan(table, age, live.file(), sort, copies)
        .thenCompose(
            added ->
                added.isEmpty()
                    ? completedFuture(false)
                    : context.files().rewrite(table.ref(), List.of(live), added, job.incarnation()))
        .whenComplete(
            (_, error) -> leftovers.add(table.ref(), error == null ? List.of() : job.keys()))
        .thenApply(_ -> dueMs.get())
        .exceptionallyCompose(error -> keep(table, error));
  }

  /**
   * A split is due when all the rows whose time has come are too old. But more of them may keep
   * coming, so it is also due when one has twice the age.
   */
  private CompletableFuture<Long> splitDueMs(
      DataFile file, LongSummaryStatistics past, MaxAge age, long cutoffMs) {
    if (past.getCount() == 0 || past.getMax() < cutoffMs) {
      return completedFuture(past.getCount() == 0 ? NEVER : past.getMax());
    }
    return writtenMs(file)
        .thenApply(writtenMs -> Math.min(past.getMax(), age.splitMs(past.getMin(), writtenMs)));
  }

  /** Bounds from another writer's footer may be in the wrong unit, or simply false. */
  private CompletableFuture<Long> read(Definition table, MaxAge age, DataFile data) {
    int column = age.column().fieldId();
    if (FileEraser.constants(table, data).get(column) instanceof Object value) {
      return completedFuture(MaxAge.timeMs(value));
    }
    LongAccumulator newestMs = new LongAccumulator(Math::max, Long.MIN_VALUE);
    return scan(
            table,
            age,
            data,
            (value, _) -> newestMs.accumulate(MaxAge.timeMs(value)),
            _ -> completedFuture(newestMs.get()))
        .exceptionallyCompose(error -> keep(table, error));
  }

  private <T> CompletableFuture<T> scan(
      Definition table,
      MaxAge age,
      DataFile data,
      ObjIntConsumer<@Nullable Object> times,
      Function<ParquetObject, CompletableFuture<T>> then) {
    int column = age.column().fieldId();
    return ParquetObject.use(
        source,
        data.location(),
        data.fileSizeInBytes(),
        file ->
            file.scan(table.schema(), FileFields.mappingOf(table), column, file.positions(), times)
                .thenCompose(_ -> then.apply(file)));
  }

  private static CompletableFuture<Long> keep(Definition table, Throwable error) {
    if (!(Futures.cause(error) instanceof ObstacleException obstacle)) {
      return failedFuture(error);
    }
    LOG.warn(
        "Retention keeps a file of {} whose age it cannot check: {}",
        table.ref().name(),
        obstacle.getMessage());
    return completedFuture(NEVER);
  }

  private CompletableFuture<Long> writtenMs(DataFile file) {
    return context
        .storage()
        .key(file.location())
        .map(
            key ->
                context
                    .storage()
                    .listPage(key, "")
                    .thenApply(
                        page ->
                            page.stream()
                                .filter(one -> one.key().equals(key))
                                .map(Listed::modifiedMs)
                                .findAny()
                                .orElse(NEVER)))
        .orElse(completedFuture(NEVER));
  }
}
