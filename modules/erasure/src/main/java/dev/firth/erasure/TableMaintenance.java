package dev.firth.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.Backlog;
import dev.firth.compaction.Compaction;
import dev.firth.compaction.Context;
import dev.firth.compaction.Dispatcher;
import dev.firth.compaction.Merger;
import dev.firth.compaction.Orphans;
import dev.firth.compaction.Pace;
import dev.firth.compaction.PositionDeletes;
import dev.firth.compaction.Standing;
import dev.firth.compaction.Throttle;
import dev.firth.runtime.Futures;
import dev.firth.tables.LatestRows;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A table name that this node looks after: what to do at each visit, and when to come again. */
final class TableMaintenance {
  private static final long PLACE_BYTES = 1 << 20;

  /** Without streams, a merge of manifests costs a version, so fewer than this are left alone. */
  private static final int MERGE_MANIFESTS_FROM = 50;

  private final Context context;
  private final TableName name;
  private final Dispatcher dispatcher;
  private final Erasures erasures;
  private final LatestUpkeep latest;
  private final Compaction compaction;
  private final Retention retention;
  private final Function<String, CompletableFuture<Standing>> standingOf;
  private final Throttle throttle = new Throttle();
  private long places = 1;
  private long sequence = -1;
  private long liveFiles;
  private long visitedMs;
  private long changedMs;
  private long sweepDueMs;
  private boolean sweeping;
  private double filesPerMs;
  private boolean rateKnown;

  TableMaintenance(
      Context context,
      TableName name,
      Merger merger,
      Dispatcher dispatcher,
      PositionDeletes deletes,
      Erasures erasures,
      LatestUpkeep latest,
      FileAges ages,
      Function<String, CompletableFuture<Standing>> standingOf) {
    this.context = context;
    this.name = name;
    this.dispatcher = dispatcher;
    this.erasures = erasures;
    this.latest = latest;
    this.compaction = new Compaction(context, merger, dispatcher, deletes, throttle);
    this.retention = new Retention(context, ages);
    this.standingOf = standingOf;
    this.changedMs = context.loop().nowMs();
    this.sweepDueMs = changedMs + context.loop().random().nextLong(context.pace().sweepMs());
  }

  Throttle throttle() {
    return throttle;
  }

  Backlog backlog() {
    return compaction.backlog();
  }

  /**
   * Whether to visit now. A node that lacks room only plans merges for others, and seldom but for
   * its busy tables.
   */
  boolean mayVisit() {
    boolean overdue =
        sequence < 0 || context.loop().nowMs() - visitedMs >= context.pace().idleVisitMs();
    return context.owners().hasRoomForUpkeep()
        || ((overdue || compaction.isBusy()) && dispatcher.othersHaveRoom());
  }

  /** For how many ordinary tables a visit counts, as it holds the table's definition throughout. */
  long places() {
    return places;
  }

  /** Answers with how long the next visit can wait. */
  CompletableFuture<Long> visit() {
    return context
        .files()
        .current(name)
        .thenCompose(
            found ->
                found
                    .map(this::visit)
                    .orElseGet(() -> completedFuture(context.pace().idleVisitMs())));
  }

  private CompletableFuture<Long> visit(Version version) {
    Definition table = version.table();
    long taken = places;
    places = 1 + table.memoryBytes() / PLACE_BYTES;
    if (places > taken) {
      return completedFuture(Pace.SHORTEST_MS);
    }
    observe(version);
    erasures.resume(version);
    if (table.properties().containsKey(LatestRows.PROPERTY)) {
      latest.resume(name);
    }
    UpkeepRules rules = UpkeepRules.of(table.properties(), table.schema());
    boolean streams = !version.committed().isEmpty();
    if (!context.owners().hasRoomForUpkeep()) {
      return streams ? compact(version, rules) : completedFuture(context.pace().idleVisitMs());
    }
    CompletableFuture<Long> compacted = streams ? compact(version, rules) : mergeManifests(version);
    if (sweeping || context.loop().nowMs() < sweepDueMs) {
      return compacted.thenApply(this::orSooner);
    }
    sweeping = true;
    sweepDueMs = context.loop().nowMs() + context.pace().sweepMs();
    CompletableFuture<Void> swept =
        Futures.done()
            .thenCompose(_ -> sweep(version, rules, streams))
            .thenAccept(more -> sweepDueMs = more ? context.loop().nowMs() : sweepDueMs);
    // A long sweep goes on by itself, so that compaction does not wait for it.
    CompletableFuture<Void> awaited =
        Futures.within(
                context.loop(),
                context.pace().glanceMs(),
                "A sweep",
                Futures.orLog(swept, "Upkeep of " + name).thenRun(() -> sweeping = false))
            .exceptionally(_ -> null);
    return Futures.both(compacted, awaited, (waitMs, _) -> completedFuture(orSooner(waitMs)));
  }

  private long orSooner(long waitMs) {
    return sweeping || context.loop().nowMs() >= sweepDueMs ? Pace.SHORTEST_MS : waitMs;
  }

  private CompletableFuture<Long> compact(Version version, UpkeepRules rules) {
    if (version.held()) {
      throttle.surveyed(0);
      return completedFuture(context.pace().glanceMs());
    }
    if (rules.compacts()) {
      return compaction.step(version, changedMs, rules).thenApply(this::untilArrivalOf);
    }
    compaction.rest();
    return completedFuture(context.pace().idleVisitMs());
  }

  private CompletableFuture<Long> mergeManifests(Version version) {
    long idleMs = context.pace().idleVisitMs();
    return version.manifests().size() < MERGE_MANIFESTS_FROM
        ? completedFuture(idleMs)
        : context.files().mergeManifests(name).thenApply(did -> did ? Pace.SHORTEST_MS : idleMs);
  }

  /** Answers whether there is more to look at. */
  private CompletableFuture<Boolean> sweep(Version version, UpkeepRules rules, boolean streams) {
    return Futures.both(
        rules
            .maxAge()
            .filter(_ -> !version.held())
            .map(age -> retention.pass(version, age))
            .orElse(completedFuture(false)),
        streams ? new Orphans(context, version.table(), standingOf).pass() : completedFuture(false),
        (moreOld, moreOrphans) -> completedFuture(moreOld || moreOrphans));
  }

  private void observe(Version version) {
    long nowMs = context.loop().nowMs();
    long live = Compaction.liveFiles(version);
    if (sequence >= 0 && live >= liveFiles) {
      rateKnown = true;
      filesPerMs =
          Math.max(filesPerMs / 2, (live - liveFiles) / (double) Math.max(1, nowMs - visitedMs));
    }
    changedMs = version.sequence() == sequence ? changedMs : nowMs;
    sequence = version.sequence();
    liveFiles = live;
    visitedMs = nowMs;
  }

  private long untilArrivalOf(long files) {
    Pace pace = context.pace();
    boolean idle = context.loop().nowMs() - changedMs > 2 * pace.settleMs();
    double waitMs =
        files == 0 ? 0 : rateKnown ? (double) files / filesPerMs : (double) pace.glanceMs();
    return Math.clamp((long) waitMs, Pace.SHORTEST_MS, idle ? pace.idleVisitMs() : pace.visitMs());
  }
}
