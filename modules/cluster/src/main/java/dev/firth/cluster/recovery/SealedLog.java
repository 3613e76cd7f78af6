package dev.firth.cluster.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.log.Tail;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.cluster.placement.Placement;
import dev.firth.cluster.time.ClockDate;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.tables.BucketLogs;
import dev.firth.tables.Evidence;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the tables of a sealed log, each by itself, so that one that fails holds up no other. It
 * stores the table's write IDs and hands its buckets on, and meanwhile commits its rows. The {@link
 * CoHeirs} share the tables out, and each later goes over those that it has not heard are done. A
 * {@link RecoveryQueue} paces the work.
 */
final class SealedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SealedLog.class);

  private enum Phase {
    WAITING,
    RUNNING,
    FAILED,
    DONE
  }

  /** A table whose rows are committed. Its buckets may have yet to change hands. */
  private record Rescued(CompletableFuture<Void> handedOn) {}

  private final Takeover.Tools tools;
  private final Context context;
  private final CoHeirs others;
  private final Member dead;
  private final long startMs;
  private final long sealedMs;

  private final String cause;
  private final Map<TableRef, Phase> phases = new LinkedHashMap<>();
  private final CompletableFuture<Placement.Dealt> dealt;

  /** The tables that have failed here, or are overdue, so that other heirs should try them too. */
  private final Set<TableRef> troubled = new HashSet<>();

  private final RecoveryQueue queue;
  private ReadAhead source;
  private ReadAhead.Contents contents;
  private long rereadAt = Long.MIN_VALUE;
  private int handingOn;

  /** When the last table's bundles were decided and its records read. */
  private long decidedMs;

  /** How many buckets this heir has given to each node since it last said so. */
  private final Map<String, Integer> handedTo = new TreeMap<>();

  SealedLog(
      Takeover.Tools tools,
      CoHeirs others,
      ReadAhead source,
      ReadAhead.Contents contents,
      CompletableFuture<List<Member>> takers,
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
    this.queue = new RecoveryQueue(context.loop());
    contents.tables().forEach(table -> phases.put(table.ref(), Phase.WAITING));
    tools.directory().sealed(dead, contents.tables(), takers);
    List<BucketLoad> logged = contents.tables().stream().flatMap(TableRecovery::costs).toList();
    Placement placement = tools.directory().placement();
    long load = contents.progress().load();
    this.dealt = takers.thenApply(ready -> placement.deal(dead, load, logged, ready));
  }

  long end() {
    return contents.end();
  }

  boolean recovered() {
    return source.hasVerdict() && phases.values().stream().allMatch(Phase.DONE::equals);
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
    waiting().stream()
        .filter(table -> source.hasBegun(table.ref()) || others.isDue(table.ref()))
        .toList()
        .forEach(this::start);
    // Tries that keep failing must not keep the other heirs away.
    others.report(!troubled.containsAll(tablesIn(Phase.RUNNING)));
    tools.directory().wanted().listen(dead, this::hurry);
    source.seekVerdict();
    maybeReadAgain();
  }

  private void hurry(BucketLoad.Key wanted) {
    queue.want(wanted.table());
    tools.directory().assignIfUnwritten(dead, wanted);
  }

  private List<TableRef> tablesIn(Phase phase) {
    return phases.keySet().stream().filter(table -> phases.get(table) == phase).toList();
  }

  private List<TableRecovery> waiting() {
    return contents.tables().stream().filter(t -> phases.get(t.ref()) == Phase.WAITING).toList();
  }

  /**
   * Tables that failed are tried again with nothing cached, in case the log has been repaired. That
   * is of no use while they are all stuck.
   */
  private void maybeReadAgain() {
    if (!phases.containsValue(Phase.FAILED) || context.loop().nowMs() < rereadAt) {
      return;
    }
    rereadAt = Long.MAX_VALUE;
    ReadAhead fresh = new ReadAhead(tools, others, dead);
    Futures.on(
        anyFailedIsPossible()
            .thenCompose(_ -> fresh.seal(contents.progress()))
            .whenComplete((_, _) -> rereadAt = context.loop().nowMs() + Takeover.RETRY_MS),
        again -> {
          source = fresh;
          contents = again;
          // A long log's table is left out of a reading once all its buckets have been handed on
          // and their rows committed.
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

    Futures.pipe(
        Futures.each(
            tablesIn(Phase.FAILED),
            table -> tools.rescue().requirePossible(table).thenRun(() -> one.complete(null))),
        one);
    return one;
  }

  private void start(TableRecovery table) {
    phases.put(table.ref(), Phase.RUNNING);
    Futures.logFailure(
        dealt.thenAccept(
            deal ->
                deal.displacements().stream()
                    .filter(notice -> notice.hot().key().table().equals(table.ref()))
                    .forEach(tools.directory().placement()::announce)),
        "Announcing a hot bucket");
    Futures.on(
        recoverInTurn(table)
            .whenComplete((_, _) -> queue.ended(table.ref()))
            .thenCompose(_ -> context.streams().marked(table.ref())),
        _ -> {
          others.recoveredHere(table.ref());
          phases.put(table.ref(), Phase.DONE);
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
          troubled.add(table.ref());
          phases.put(table.ref(), Phase.FAILED);
        });
  }

  /** The table's first step in the queue ends with its rescue. The handover is a second step. */
  private CompletableFuture<Void> recoverInTurn(TableRecovery table) {
    return queue
        .run(
            table.ref(),
            () ->
                others.recovered(table.ref())
                    ? completedFuture(new Rescued(Futures.done()))
                    : recover(table))
        .thenCompose(Rescued::handedOn);
  }

  /** What is still in the queue when the takeover has ended makes no requests. */
  private void requireUnderWay() {
    if (context.life().over() || tools.health().retired(dead)) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "The takeover has ended");
    }
  }

  /** The records are read while the outcomes of the table's bundles are awaited. */
  private CompletableFuture<Rescued> recover(TableRecovery logged) {
    requireUnderWay();
    ReadAhead from = source;
    BucketRecords records = tools.directory().records();
    ClockDate readAt = context.clock().date();
    CompletableFuture<List<Read>> reading =
        Futures.map(
            logged.entries().keySet(),
            bucket -> records.readMarked(logged.ref(), bucket, logged.lastEpoch(bucket)));
    CompletableFuture<TableRecovery> counted =
        from.counted(logged, () -> troubled.add(logged.ref()));
    IdsAhead ahead =
        new IdsAhead(tools.ids(), from, logged, counted, reading.thenApply(this::stillOwned));
    return counted.thenCompose(
        table ->
            Futures.both(
                from.takeRescue(table),
                reading,
                (begun, reads) ->
                    begun.head().isEmpty()
                        ? close(reads).thenApply(_ -> new Rescued(Futures.done()))
                        : requireCovered(table, begun.head().get(), reads)
                            .thenCompose(
                                renew ->
                                    renew
                                        ? recover(logged)
                                        : recover(table, begun, reads, readAt, ahead))));
  }

  /**
   * A head that ends before the log begins has gone back, or was read before the log was. Answers
   * whether it must be read again.
   */
  private CompletableFuture<Boolean> requireCovered(
      TableRecovery table, StreamTable head, List<Read> reads) {
    List<Evidence> unmet =
        reads.stream()
            .flatMap(read -> table.evidence(read).stream())
            .filter(evidence -> head.committed(evidence.bucket()) < evidence.offset())
            .toList();
    return unmet.isEmpty()
        ? completedFuture(false)
        : context.streams().require(table.ref().name(), unmet).thenApply(_ -> true);
  }

  /** The records were read after the seal, and no earlier than {@code readAt}. */
  private CompletableFuture<Rescued> recover(
      TableRecovery table, Rescue.Begun begun, List<Read> reads, ClockDate readAt, IdsAhead ahead) {
    List<Read> left = stillOwned(reads);

    Rescue.Records records =
        new Rescue.Records(
            ends(table, begun.head().orElseThrow(), reads, readAt),
            reads.stream().flatMap(this::otherTails).toList());
    CompletableFuture<Optional<StreamTable>> rescued =
        tools.rescue().finish(source.log(), table.parts(), begun, records);
    CompletableFuture<List<Read>> handed =
        handOn(table, left, begun.head().orElseThrow(), rescued, ahead);
    return rescued.thenApply(
        head ->
            new Rescued(
                head.isEmpty()
                    // The write IDs of a dropped table may be gone, so the handover may have
                    // failed.
                    ? handed.handle((_, _) -> reads).thenCompose(this::close)
                    : handed.thenAccept(
                        swapped ->
                            committed(
                                head.get(),
                                Stream.concat(reads.stream(), swapped.stream()).toList()))));
  }

  /**
   * Where the buckets end. Of those that another heir or the dead node itself has handed on, it
   * repeats that one's word.
   */
  private BucketLogs.Ends ends(
      TableRecovery table, StreamTable head, List<Read> reads, ClockDate readAt) {
    List<BucketLogs.End> ends = new ArrayList<>();
    long throughMs = context.clock().notBefore(readAt);
    for (Read read : reads) {
      if (read.record().ownedBy(dead)) {
        ends.add(new BucketLogs.End(read.bucket(), table.end(read)));
      }
      for (Tail tail : Tail.beyond(read.record().tails(), head.committed(read.bucket()))) {
        if (tail.writer().equals(dead)) {
          ends.add(new BucketLogs.End(read.bucket(), tail.to()));
          throughMs = Math.min(throughMs, context.clock().notBefore(tail.owned()));
        }
      }
    }
    return new BucketLogs.Ends(ends, throughMs, false);
  }

  private List<Read> stillOwned(List<Read> reads) {
    return reads.stream().filter(r -> r.record().ownedBy(dead)).toList();
  }

  private CompletableFuture<Void> close(List<Read> reads) {
    return Futures.each(stillOwned(reads), tools.directory().records()::close);
  }

  /** The ends of a bucket's tails in other logs. */
  private Stream<BucketLogs.End> otherTails(Read read) {
    return read.record().tails().stream()
        .filter(tail -> !tail.writer().equals(dead))
        .map(tail -> new BucketLogs.End(read.bucket(), tail.to()));
  }

  /** The log may be erased after this, so no record may still need it. */
  private void committed(StreamTable head, List<Read> reads) {
    for (Read read : reads) {
      for (Tail tail : Tail.beyond(read.record().tails(), head.committed(read.bucket()))) {
        if (tail.writer().equals(dead)) {
          throw new IllegalStateException(
              "Bucket %d of %s is committed to %d, short of %d"
                  .formatted(read.bucket(), read.table(), tail.from(), tail.to()));
        }
      }
    }
    tools.directory().news().announceCommitted(head, reads);
  }

  /**
   * It does not wait for the rescue. But if that has already failed, as on a corrupt segment, no
   * later row could become visible, and the buckets stay where they are.
   */
  private CompletableFuture<List<Read>> handOn(
      TableRecovery table,
      List<Read> left,
      StreamTable head,
      CompletableFuture<Optional<StreamTable>> rescued,
      IdsAhead ahead) {
    if (left.isEmpty()) {
      return completedFuture(List.of());
    }
    handingOn++;
    decidedMs = context.loop().nowMs();
    return queue
        .run(table.ref(), () -> swapRecords(table, left, head, rescued, ahead))
        .whenComplete((_, _) -> handoverEnded());
  }

  private CompletableFuture<List<Read>> swapRecords(
      TableRecovery table,
      List<Read> left,
      StreamTable before,
      CompletableFuture<Optional<StreamTable>> rescued,
      IdsAhead ahead) {
    requireUnderWay();
    StreamTable head =
        rescued.state() == Future.State.SUCCESS ? rescued.join().orElse(before) : before;
    List<Integer> indexes = IntStream.range(0, left.size()).boxed().toList();
    return Futures.done()
        .thenCompose(_ -> ahead.store(table, left))
        .thenCombine(dealt, (ids, _) -> ids)
        .thenCompose(
            ids ->
                Futures.map(
                    rescued.isCompletedExceptionally() ? List.<Integer>of() : indexes,
                    i -> handOn(table, left.get(i), ids.get(i), head)))
        .thenApply(
            swapped -> {
              swapped.stream()
                  .filter(tools.directory().records()::isOwnWork)
                  .flatMap(read -> Stream.ofNullable(read.record().owner()))
                  .forEach(owner -> handedTo.merge(owner.name(), 1, Integer::sum));
              tools.directory().news().announce(swapped);
              return swapped;
            });
  }

  private CompletableFuture<Read> handOn(
      TableRecovery table, Read read, IdSnapshot ids, StreamTable head) {
    Directory directory = tools.directory();
    Member next =
        Optional.ofNullable(
                dealt.join().successors().get(new BucketLoad.Key(read.table(), read.bucket())))
            .filter(tools.health()::seemsWell)
            .orElseGet(() -> directory.place(read, head));
    List<Tail> tails =
        table.tails(read, head.committed(read.bucket()), ids.through(), context.clock().date());
    return directory.records().handOver(read, next, ids, tails);
  }

  private void handoverEnded() {
    if (--handingOn > 0 || handedTo.isEmpty()) {
      return;
    }
    long tookMs = context.loop().nowMs() - startMs;
    int handedOn = handedTo.values().stream().mapToInt(count -> count).sum();
    LOG.warn(
        "Took over {} buckets from {} in {} ms, as {}. They went to {}. Its log was sealed after {} ms, and decided after {} ms",
        handedOn,
        dead.name(),
        tookMs,
        cause,
        handedTo,
        sealedMs - startMs,
        decidedMs - startMs);
    context.counters().add(Counters.Name.TAKEOVERS, 1);
    context
        .counters()
        .record(
            new NodeStatus.Handoff(context.loop().wallMs(), dead.name(), cause, handedOn, tookMs));
    handedTo.clear();
  }
}
