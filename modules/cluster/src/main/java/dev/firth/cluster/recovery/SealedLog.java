package dev.firth.cluster.recovery;

import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.membership.Timing;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the tables of a sealed log, each by itself, so that one that fails holds up no other. It
 * commits the table's rows, stores its write IDs, and hands its buckets on. The {@link CoHeirs}
 * share the tables out, and each later goes over those that it has not heard are done.
 */
final class SealedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SealedLog.class);

  /** How long a table is left to an heir that has not said that it is at work on it. */
  private static final long UNCLAIMED_TURN_MS = 2 * Timing.ROUND_MS;

  private enum Phase {
    WAITING,
    RUNNING,
    FAILED,
    DONE
  }

  private final Takeover.Tools tools;
  private final Context context;
  private final CoHeirs others;
  private final Member dead;
  private final long startMs;
  private final long sealedMs;
  private final String cause;
  private final Map<TableRef, Phase> phases = new LinkedHashMap<>();
  private final CompletableFuture<Map<BucketLoad.Key, Member>> successors;
  private final List<TableRef> untold = new ArrayList<>();
  private ReadAhead source;
  private ReadAhead.Contents contents;
  private long rereadMs = Long.MIN_VALUE;
  private int handedOn;

  SealedLog(
      Takeover.Tools tools,
      CoHeirs others,
      ReadAhead source,
      ReadAhead.Contents contents,
      long startMs,
      String cause) {
    this.tools = tools;
    this.context = tools.context();
    this.others = others;
    this.dead = source.suspect();
    this.source = source;
    this.contents = contents;
    this.startMs = startMs;
    this.sealedMs = context.loop().nowMs();
    this.cause = cause;
    contents.tables().forEach(table -> phases.put(table.ref(), Phase.WAITING));
    tools.directory().sealed(dead, contents.tables());
    List<BucketLoad> logged = contents.tables().stream().flatMap(TableRecovery::costs).toList();
    this.successors =
        tools.directory().successors().ofDead(dead, contents.progress().load(), logged);
  }

  long end() {
    return contents.end();
  }

  boolean recovered() {
    return phases.values().stream().allMatch(Phase.DONE::equals);
  }

  void advance() {
    phases.replaceAll(
        (table, phase) -> phase != Phase.RUNNING && others.recovered(table) ? Phase.DONE : phase);
    phases.forEach(
        (table, phase) -> {
          if (phase == Phase.DONE) {
            tools.rescue().recovered(dead.id(), table);
          }
        });
    List<TableRecovery> due = waiting().stream().filter(table -> ourTurn(table.ref())).toList();
    others.tellTables(due.stream().map(TableRecovery::ref).toList(), List.copyOf(untold));
    untold.clear();
    due.forEach(this::start);
    maybeReadAgain();
  }

  private List<TableRecovery> waiting() {
    return contents.tables().stream().filter(t -> phases.get(t.ref()) == Phase.WAITING).toList();
  }

  private boolean ourTurn(TableRef table) {
    if (source.hasBegun(table)) {
      return true;
    }
    int rank = others.rank(table);
    long nowMs = context.loop().nowMs();
    OptionalLong awaitedUntilMs = others.awaitedUntilMs(table);
    if (awaitedUntilMs.isPresent()) {
      return nowMs >= awaitedUntilMs.getAsLong() + rank * UNCLAIMED_TURN_MS;
    }
    // While rescues are slow here the others' are too, and repeating them would slow all.
    if (tools.rescue().slow()) {
      return nowMs - startMs >= 2 * Timing.TURN_MS * rank;
    }
    // There is no time to find one heir after another silent, so all that are left go at once.
    return others.lostAnHeir(table)
        || nowMs - startMs >= rank * Timing.TURN_MS
        || (!others.claimed(table) && nowMs - sealedMs >= rank * UNCLAIMED_TURN_MS);
  }

  /**
   * Tables that failed are tried again with nothing cached, in case the log has been repaired. That
   * is of no use while they are all stuck.
   */
  private void maybeReadAgain() {
    if (!phases.containsValue(Phase.FAILED) || context.loop().nowMs() < rereadMs) {
      return;
    }
    rereadMs = Long.MAX_VALUE;
    ReadAhead fresh = new ReadAhead(tools, others, dead);
    Futures.on(
        anyFailedIsPossible()
            .thenCompose(_ -> fresh.seal(contents.progress()))
            .whenComplete((_, _) -> rereadMs = context.loop().nowMs() + Takeover.RETRY_MS),
        again -> {
          source = fresh;
          contents = again;
          // A long log's table is left out of a reading once all its buckets have been handed on.
          Set<TableRef> left = again.tables().stream().map(TableRecovery::ref).collect(toSet());
          phases.replaceAll(
              (table, phase) ->
                  !left.contains(table)
                      ? Phase.DONE
                      : phase == Phase.FAILED ? Phase.WAITING : phase);
        },
        // Another heir may have finished and erased the log, which the dead node's record will say.
        _ -> {});
  }

  private CompletableFuture<Void> anyFailedIsPossible() {
    CompletableFuture<Void> one = new CompletableFuture<>();
    List<TableRef> failed =
        phases.keySet().stream().filter(table -> phases.get(table) == Phase.FAILED).toList();
    Futures.pipe(
        Futures.each(
            failed,
            table -> tools.rescue().requirePossible(table).thenRun(() -> one.complete(null))),
        one);
    return one;
  }

  private void start(TableRecovery table) {
    phases.put(table.ref(), Phase.RUNNING);
    Futures.on(
        Futures.done().thenCompose(_ -> recover(table)),
        _ -> {
          untold.add(table.ref());
          ended(table, Phase.DONE);
        },
        error -> {
          if (!context.life().over()
              && !tools.health().retired(dead)
              && Takeover.worthLogging(error)) {
            LOG.error(
                "The takeover of {} from {} failed, and will be tried again: {}",
                table.ref(),
                dead.name(),
                "" + error);
          }
          others.failedHere(table.ref());
          ended(table, Phase.FAILED);
        });
  }

  private CompletableFuture<Void> recover(TableRecovery table) {
    BucketRecords records = tools.directory().records();
    CompletableFuture<Optional<StreamTable>> rescued = rescue(table);
    return Futures.map(
            table.entries().keySet(),
            bucket -> records.readMarked(table.ref(), bucket, table.lastEpoch(bucket)))
        .thenCompose(
            all -> {
              List<Read> left = all.stream().filter(r -> r.record().ownedBy(dead)).toList();
              // These may fail if the table is dropped, as its owner then stops keeping its IDs.
              CompletableFuture<List<IdSnapshot>> extended =
                  Futures.done()
                      .thenCompose(_ -> tools.ids().extend(left.stream().map(table::ids).toList()));
              return rescued.thenCompose(
                  head ->
                      head.isEmpty()
                          ? Futures.each(left, records::close)
                          : Futures.both(
                              extended, successors, (ids, _) -> handOn(left, ids, head.get())));
            });
  }

  private CompletableFuture<Optional<StreamTable>> rescue(TableRecovery table) {
    return tools.rescue().finish(source.log(), table.parts(), source.takeRescue(table));
  }

  private CompletableFuture<Void> handOn(List<Read> left, List<IdSnapshot> ids, StreamTable head) {
    List<Integer> indexes = IntStream.range(0, left.size()).boxed().toList();
    return Futures.map(indexes, i -> handOn(left.get(i), ids.get(i), head))
        .thenAccept(
            swapped -> {
              handedOn += swapped.size();
              tools.directory().news().announce(swapped);
            });
  }

  private CompletableFuture<Read> handOn(Read read, IdSnapshot ids, StreamTable head) {
    Directory directory = tools.directory();
    long committed = head.committed(read.bucket());
    if (committed < ids.through()) {
      throw new IllegalStateException(
          "Bucket %d of %s is committed to %d, short of %d"
              .formatted(read.bucket(), read.table(), committed, ids.through()));
    }
    Member next =
        Optional.ofNullable(successors.join().get(new BucketLoad.Key(read.table(), read.bucket())))
            .filter(tools.health()::seemsWell)
            .orElseGet(() -> directory.place(read, head.layout().buckets()));
    return directory.records().handOver(read, next, ids);
  }

  private void ended(TableRecovery table, Phase phase) {
    phases.put(table.ref(), phase);
    if (handedOn == 0 || phases.containsValue(Phase.RUNNING)) {
      return;
    }
    long tookMs = context.loop().nowMs() - startMs;
    LOG.warn("Took over {} buckets from {} in {} ms, as {}", handedOn, dead.name(), tookMs, cause);
    context.counters().add(Counters.Name.TAKEOVERS, 1);
    context
        .counters()
        .record(
            new NodeStatus.Handoff(context.loop().wallMs(), dead.name(), cause, handedOn, tookMs));
    handedOn = 0;
  }
}
