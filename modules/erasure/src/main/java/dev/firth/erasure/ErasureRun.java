package dev.firth.erasure;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.compaction.Context;
import dev.firth.compaction.ObstacleException;
import dev.firth.compaction.Pace;
import dev.firth.erasure.Erasure.Report;
import dev.firth.erasure.Erasure.Stage;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.DamagedException;
import dev.firth.store.StoreClock;
import dev.firth.tables.ErasureMark;
import dev.firth.tables.TableFiles;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.head.ManifestIndex;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one erasure through its states, on the node that tends its table. Each step starts from the
 * record and the head, so two nodes may run it at once, and any may die at any point.
 */
final class ErasureRun {
  private static final Logger LOG = LoggerFactory.getLogger(ErasureRun.class);
  private static final long REPORT_MS = 2_000;
  private static final String LOGS = "logs";
  private static final String NOTES = "notes";

  /** Most segments are gone after so many looks. Only those that stay are worth reading. */
  private static final int LOOKS_BEFORE_READING = 2;

  /** A store gives times in whole seconds, and a reading of its clock is a lower bound. */
  private static final long STORE_CLOCK_ERROR_MS = 2_000;

  /**
   * How long after the expiry a node may still have the rows for a follower, however short the
   * grace period is. A read goes by a head of 2 s and takes up to 20 s, and a Kafka connection
   * holds what it has read ahead for 10 s.
   */
  private static final long FOLLOWED_MS = 32_000;

  private final ErasureTools tools;
  private final Context context;
  private final ErasureRecords records;
  private final FolderTimes times;
  private final TableRef table;
  private final String id;
  private final Gate rewriting;
  private final BooleanSupplier wanted;
  private final Set<String> discarded = new HashSet<>();
  private ErasurePass.Memory memory = new ErasurePass.Memory();
  private long reportedMs = Long.MIN_VALUE;

  /** The log segments and letters that were there at the first look in the current stage. */
  private AwaitedKeys awaitedLogs;

  /** Those of them that have been read, and may have some of the table's rows. */
  private final Set<String> logsWithRows = new HashSet<>();

  private int looksAtLogs;

  /** The imports that were open at this node's first look in the current stage. */
  private @Nullable Set<String> awaitedImports;

  /** The collector's notes that may have had values in their paths when the last file had gone. */
  private AwaitedKeys awaitedNotes;

  /** Listed once, so that what a busy table puts later does not keep the erasure waiting. */
  private @Nullable Set<String> datedAhead;

  private Stage stage = Stage.FIRST;
  private long stageSeenMs;

  /**
   * {@code rewriting} makes a table's erasures take turns, as they would replace the same files.
   */
  ErasureRun(
      ErasureTools tools, TableRef table, String id, Gate rewriting, BooleanSupplier wanted) {
    this.tools = tools;
    this.context = tools.context();
    this.records = new ErasureRecords(context, table);
    this.times = new FolderTimes(context.storage(), Keys.table(table.uuid()));
    this.table = table;
    this.id = id;
    this.rewriting = rewriting;
    this.wanted = wanted;
    this.awaitedLogs = records.awaited(id, LOGS, stage);
    this.awaitedNotes = records.awaited(id, NOTES, stage);
  }

  /** Takes steps until the erasure is closed or no longer this node's, and then runs the task. */
  void run(Runnable ended) {
    if (!wanted.getAsBoolean()) {
      ended.run();
      return;
    }
    Futures.on(
        readRecord().thenCompose(this::step).exceptionallyCompose(this::reportObstacle),
        waitMs -> context.loop().schedule(waitMs, () -> run(ended)),
        error -> {
          if (error instanceof FirthException e && e.code() == ErrorCode.NOT_FOUND) {
            ended.run();
            return;
          }
          context.storage().damage().report(table.name(), error);
          LOG.warn(
              "A step of erasure {} of {} failed, and will be tried again: {}",
              id,
              table.name(),
              error.toString());
          context.loop().schedule(context.pace().glanceMs(), () -> run(ended));
        });
  }

  /** Without its mark, an erasure whose record is damaged has been given up. */
  private CompletableFuture<Erasure> readRecord() {
    return records
        .readMarked(id)
        .exceptionallyCompose(error -> current().thenCompose(_ -> failedFuture(error)));
  }

  /** Answers with how long to wait for the next step. */
  private CompletableFuture<Long> step(Erasure erasure) {
    if (!stage.equals(erasure.stage())) {
      stage = erasure.stage();
      stageSeenMs = context.loop().nowMs();
      awaitedLogs = records.awaited(id, LOGS, stage);
      looksAtLogs = 0;
      awaitedImports = null;
      awaitedNotes = records.awaited(id, NOTES, stage);
      datedAhead = null;
      memory = new ErasurePass.Memory();
    }
    return switch (stage.state()) {
      case STARTING -> cut();
      case REWRITING ->
          rewriting.run(1, () -> current().thenCompose(version -> rewrite(erasure, version)));
      case EXPIRING -> current().thenCompose(version -> expire(erasure, version));
      case DELETING -> current().thenCompose(version -> redateOrAwaitDeletion(erasure, version));
      case ERASED, CANCELLED ->
          current()
              .thenCompose(_ -> records.deleteLeftovers(id))
              .thenCompose(_ -> tools.history().close(table, id))
              .thenApply(_ -> 0L);
    };
  }

  /** A segment is deleted only once its rows are committed, so no clock decides what is erased. */
  private CompletableFuture<Long> cut() {
    return afterLogs(
        () ->
            current()
                .thenCompose(
                    version ->
                        advance(
                            Stage.rewriting(
                                new Erasure.Cut(version.sequence(), version.committed())),
                            "Looking for the rows")));
  }

  private CompletableFuture<Long> rewrite(Erasure erasure, Version version) {
    if (mark(version).sealed() instanceof Long sealed) {
      return advance(
          stage.expiring(new Erasure.Clean(sealed, context.loop().wallMs())),
          "The current version no longer has the rows");
    }
    Set<String> imports = new TreeSet<>(version.openImports());
    imports.retainAll(requireNonNullElse(awaitedImports, imports));
    awaitedImports = imports;
    ErasurePass pass = new ErasurePass(tools, id, version, rows(erasure, version), memory);
    return pass.run(this::goOn)
        .thenCompose(
            clean -> {
              if (!pass.obstacles().isEmpty()) {
                return block(pass.obstacles());
              }
              if (!clean) {
                return completedFuture(0L);
              }
              return imports.isEmpty()
                  ? dropBounds(version, version)
                  : block(Report.openImports(imports));
            });
  }

  /** Manifests keep the bounds and partition values of removed files, and of their delete files. */
  private CompletableFuture<Long> dropBounds(Version clean, Version latest) {
    long fences = mark(latest).fences();
    return context
        .files()
        .dropDeadEntries(latest, new TableFiles.Erased(id, 0, clean.sequence(), fences))
        // After a conflict, as with a compaction, the new version needs a look too.
        .exceptionallyCompose(
            error -> isConflict(error) ? completedFuture(true) : failedFuture(error))
        .thenCompose(
            changed ->
                changed ? current().thenCompose(next -> dropBounds(clean, next)) : seal(clean));
  }

  /** The next step learns from the head whether the seal holds, or another pass is needed. */
  private CompletableFuture<Long> seal(Version clean) {
    return tools
        .history()
        .seal(table, id, mark(clean).arrivals())
        .exceptionallyCompose(error -> isConflict(error) ? Futures.done() : failedFuture(error))
        .thenApply(_ -> 0L);
  }

  private CompletableFuture<Long> expire(Erasure erasure, Version version) {
    Erasure.Clean clean = requireNonNull(stage.clean());
    if (!Objects.equals(mark(version).sealed(), clean.sequence())) {
      return advance(
          Stage.rewriting(requireNonNull(stage.cut())),
          "The table was rolled back, or an earlier write was published");
    }
    return tools
        .history()
        .holdersBefore(table, clean.sequence())
        .thenCompose(
            holders -> {
              if (!holders.isEmpty() && !erasure.force()) {
                return block(
                    holders.stream()
                        .map("The %s keeps an earlier version. Drop it, or use force"::formatted)
                        .toList());
              }
              return expireOnceSettled(erasure, version, clean);
            });
  }

  /** Engines' streams and statements get time to pass the versions that are about to expire. */
  private CompletableFuture<Long> expireOnceSettled(
      Erasure erasure, Version version, Erasure.Clean clean) {
    if (Math.abs(context.loop().wallMs() - clean.atMs()) < context.pace().settleMs()) {
      return waitFor(
          Report.of("Waiting for readers to pass the earlier versions"), context.pace().glanceMs());
    }
    FollowerCopies copies =
        new FollowerCopies(tools, version.table(), () -> rows(erasure, version));
    return othersAfter(version)
        .thenCompose(
            after ->
                tools
                    .history()
                    .expireBefore(table, clean.sequence(), id, erasure.force(), after, copies))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                copies.abandon();
              }
            })
        .thenCompose(this::expiredNow)
        .thenCompose(expired -> advance(stage.deleting(expired), "No version has the rows"));
  }

  /**
   * The version after which the other erasures that have yet to expire the history began to rewrite
   * files. One that has no cut yet, or is opened later, begins after the given version.
   */
  private CompletableFuture<Long> othersAfter(Version version) {
    return Futures.map(
            version.erasures().keySet().stream().filter(other -> !other.equals(id)).toList(),
            other ->
                records
                    .readMarked(other)
                    .thenApply(Erasure::stage)
                    .thenApply(
                        at ->
                            at.expired() == null && at.cut() instanceof Erasure.Cut cut
                                ? cut.sequence()
                                : version.sequence())
                    .exceptionallyCompose(
                        Futures.catching(DamagedException.class, _ -> completedFuture(0L))))
        .thenApply(cuts -> cuts.stream().reduce(version.sequence(), Math::min));
  }

  private CompletableFuture<Erasure.Expired> expiredNow(long counter) {
    return times.newestMs().thenCompose(newestMs -> expiredNow(counter, newestMs));
  }

  private CompletableFuture<Erasure.Expired> expiredNow(long counter, long newestMs) {
    return records
        .putWitness(id)
        .thenCompose(_ -> new StoreClock(context.loop(), context.storage()).read())
        .thenApply(readMs -> readMs + STORE_CLOCK_ERROR_MS)
        .thenApply(ms -> new Erasure.Expired(counter, ms, newestMs > ms ? newestMs : 0));
  }

  /** Leftover objects are known by their times, and a restore gives every object a new one. */
  private CompletableFuture<Long> redateOrAwaitDeletion(Erasure erasure, Version version) {
    Erasure.Expired expired = requireNonNull(stage.expired());
    return records
        .hasWitnessFrom(id, expired.storeMs())
        .thenCompose(
            timesKept ->
                timesKept
                    ? awaitDeletion(erasure, version)
                    : expiredNow(expired.counter())
                        .thenCompose(
                            later -> advance(stage.deleting(later), "No version has the rows")));
  }

  private CompletableFuture<Long> awaitDeletion(Erasure erasure, Version version) {
    if (!version.table().collectsGarbage()) {
      return block(List.of("No file is deleted while gc.enabled is false. Set it to true"));
    }
    if (datedAhead == null) {
      return times
          .datedAhead(requireNonNull(stage.expired()))
          .thenCompose(
              keys -> {
                datedAhead = keys;
                return awaitDeletion(erasure, version);
              });
    }
    ErasureOrphanScan remnants =
        new ErasureOrphanScan(
            tools, version, erasure, rows(erasure, version), discarded, datedAhead);
    // The logs come first, as a node could still write a file from one.
    return afterLogs(
        () ->
            remnants
                .search()
                .thenCompose(
                    left ->
                        left.isPresent()
                            ? records.forgetCleared(id).thenApply(_ -> left)
                            : notesLeft(remnants))
                .thenCompose(
                    left ->
                        left.isPresent()
                            ? waitFor(
                                left.get(),
                                Math.max(Pace.SHORTEST_MS, context.pace().sweepMs() / 4))
                            : finishOnceUnread(version)));
  }

  private CompletableFuture<Optional<Report>> notesLeft(ErasureOrphanScan remnants) {
    return awaitedNotes
        .stillThere(remnants::notesWithValues)
        .thenApply(
            left ->
                left.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                        Report.of("Waiting for the lists of deleted files to be deleted")));
  }

  /** The store's clock counts too, since a node that has just taken over has timed nothing. */
  private CompletableFuture<Long> finishOnceUnread(Version version) {
    long expiredMs = requireNonNull(stage.expired()).storeMs();
    return new StoreClock(context.loop(), context.storage())
        .read()
        .thenApply(storeMs -> Math.max(storeMs - expiredMs, context.loop().nowMs() - stageSeenMs))
        .thenCompose(
            passedMs ->
                passedMs >= FOLLOWED_MS
                    ? finish(version)
                    : waitFor(
                        Report.of(
                            "Waiting for the rows that were read ahead for followers to be dropped"),
                        FOLLOWED_MS - passedMs));
  }

  /** The index of manifests is only a cache, and has the paths of some files. */
  private CompletableFuture<Long> finish(Version version) {
    return records
        .deleteIfThere(ManifestIndex.key(version.table()))
        .thenCompose(
            _ ->
                tools
                    .others()
                    .redactImports(
                        table,
                        () -> current().thenApply(Version::openImports),
                        tools.history()::liveTables))
        .thenCompose(_ -> refuseOldVersions(version))
        .thenCompose(
            _ ->
                save(
                    stored -> stored.close(Erasure.State.ERASED, version, context.loop().wallMs())))
        .thenApply(_ -> 0L);
  }

  /** A delete only hides an object in a versioned bucket. Its owner decides when that goes. */
  private CompletableFuture<Void> refuseOldVersions(Version version) {
    return records
        .hasOldVersions(id, version.table(), STORE_CLOCK_ERROR_MS)
        .thenAccept(
            kept -> {
              if (kept) {
                throw new ObstacleException(
                    "The bucket is versioned, and keeps the deleted objects. Let a lifecycle rule expire the noncurrent versions under %s, or delete them. Nodes need s3:ListBucketVersions to see that they are gone"
                        .formatted(context.storage().uri("")));
              }
            });
  }

  /**
   * Goes on once the segments and letters of this stage's first look have been deleted, but for
   * those without the table's rows. A table that cannot commit keeps its segments for hours.
   */
  private CompletableFuture<Long> afterLogs(Supplier<CompletableFuture<Long>> next) {
    return awaitedLogs
        .stillThere(tools.others()::logs)
        .thenCompose(
            left -> ++looksAtLogs > LOOKS_BEFORE_READING ? withRows(left) : completedFuture(left))
        .thenCompose(
            left -> {
              if (left.isEmpty()) {
                return next.get();
              }
              tools.others().sweepLogs();
              return waitFor(
                  Report.of("Waiting for the nodes' logs to be committed and deleted"),
                  context.pace().glanceMs());
            });
  }

  private CompletableFuture<Set<String>> withRows(Set<String> logs) {
    return Batched.filter(
            logs.stream().filter(key -> !logsWithRows.contains(key)).toList(),
            Batched.FILES,
            key -> tools.others().mayHaveRows(key, table))
        .thenApply(
            found -> {
              logsWithRows.addAll(found);
              logs.retainAll(logsWithRows);
              return logs;
            });
  }

  private ErasedRows rows(Erasure erasure, Version version) {
    return new ErasedRows(version.table(), erasure.terms(), requireNonNull(stage.cut()));
  }

  private ErasureMark mark(Version version) {
    return requireNonNull(version.erasures().get(id));
  }

  private static boolean isConflict(Throwable error) {
    return Futures.cause(error) instanceof FirthException e && e.code() == ErrorCode.CONFLICT;
  }

  /** Fails as not found once the table is gone, or its head no longer marks the erasure. */
  private CompletableFuture<Version> current() {
    return context
        .files()
        .current(table.name())
        .thenApply(
            found ->
                found
                    .filter(
                        version ->
                            version.table().ref().equals(table)
                                && version.erasures().containsKey(id))
                    .orElseThrow(
                        () -> new FirthException(ErrorCode.NOT_FOUND, "The erasure has ended")));
  }

  private CompletableFuture<Boolean> goOn(String progress) {
    if (context.loop().nowMs() < reportedMs + REPORT_MS) {
      return completedFuture(true);
    }
    reportedMs = context.loop().nowMs();
    return save(stored -> stored.with(stage, new Report(progress, stored.report().obstacles())))
        .thenApply(stored -> stored.stage().equals(stage) && wanted.getAsBoolean());
  }

  private CompletableFuture<Long> reportObstacle(Throwable error) {
    return Futures.cause(error) instanceof ObstacleException obstacle
        ? block(List.of(String.valueOf(obstacle.getMessage())))
        : failedFuture(error);
  }

  private CompletableFuture<Long> block(List<String> obstacles) {
    return waitFor(Report.blocked(obstacles), context.pace().visitMs());
  }

  private CompletableFuture<Long> waitFor(Report report, long waitMs) {
    return save(stored -> stored.with(stage, report)).thenApply(_ -> waitMs);
  }

  private CompletableFuture<Long> advance(Stage next, String progress) {
    return save(stored -> stored.with(next, Report.of(progress))).thenApply(_ -> 0L);
  }

  /** Changes the record, unless another node has moved it to another stage. */
  private CompletableFuture<Erasure> save(UnaryOperator<Erasure> change) {
    return records.update(
        id, stored -> stored.stage().equals(stage) ? change.apply(stored) : stored);
  }
}
