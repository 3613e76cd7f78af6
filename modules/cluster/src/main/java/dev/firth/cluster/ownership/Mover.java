package dev.firth.cluster.ownership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.membership.Health;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.Ticks;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Planned moves, which seal nothing: the owner itself finishes a bucket's rows and hands it on. */
public final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);

  private static final String OFFER = "offer";
  private static final long OFFER_TIMEOUT_MS = 1_000;

  /** Long enough for the last writes to become durable. */
  private static final long BEFORE_TICK_MS = 300;

  /** For how long load that was promised may not yet show in the measured rate. */
  private static final long PROMISE_MS = 6_000;

  /**
   * Asks an incarnation to take on load.
   *
   * @param ceiling the load past which it should say no
   * @param lightLoad its buckets that are lighter than this do not count, as it can pass them on
   */
  record Offer(String incarnation, long load, long ceiling, long lightLoad) {}

  /** Replaces the record of a bucket whose rows are committed and whose write IDs are stored. */
  private interface Swap {
    CompletableFuture<BucketRecords.Read> replace(OwnedBucket bucket, IdSnapshot ids);
  }

  private final Context context;
  private final Ingest ingest;
  private final Health health;
  private final Directory directory;
  private CompletableFuture<Void> allMoves = Futures.done();
  private long promised;

  public Mover(Context context, Ingest ingest, Health health, Directory directory) {
    this.context = context;
    this.ingest = ingest;
    this.health = health;
    this.directory = directory;
    context.peers().serve(OFFER, request -> completedFuture(Json.write(consider(request))));
  }

  /** Hands every bucket to nodes that answer, or leaves it without an owner if none does. */
  public CompletableFuture<Void> drain() {
    ingest.startDraining();
    List<Successors.Bucket> loads = ingest.buckets().stream().map(Mover::describe).toList();
    return Successors.plan(health, context.self(), loads)
        .thenCompose(
            plan -> move(ingest.buckets(), bucket -> successor(bucket, plan), "it was drained"))
        .thenCompose(_ -> allMoves);
  }

  /** Whether the member is up and will take this much more load. */
  CompletableFuture<Boolean> offer(Member member, long load, long ceiling, long lightLoad) {
    byte[] request = Json.write(new Offer(member.id(), load, ceiling, lightLoad));
    return context
        .peers()
        .call(member.url(), OFFER, request, OFFER_TIMEOUT_MS)
        .handle((answer, error) -> error == null && Json.read(answer, Boolean.class));
  }

  CompletableFuture<Void> move(
      List<OwnedBucket> chosen, Function<OwnedBucket, Optional<Member>> to, String cause) {
    return giveUp(
        chosen,
        (bucket, ids) ->
            directory
                .records()
                .handOver(BucketRecords.of(bucket), to.apply(bucket).orElse(null), ids),
        cause);
  }

  /** Closes those of this node's buckets of a table that have yet to be split under this N. */
  CompletableFuture<Void> split(TableRef table, int buckets) {
    return giveUp(
        ingest.buckets().stream()
            .filter(b -> b.table().known().ref().equals(table) && b.splitUnder() < buckets)
            .toList(),
        (bucket, ids) -> directory.records().split(BucketRecords.of(bucket), ids, buckets),
        table + " was doubled");
  }

  /**
   * Hands buckets on. They never accept again here, whatever becomes of the swap; and if it cannot
   * be finished the incarnation ends, so that its heirs finish it.
   */
  private CompletableFuture<Void> giveUp(List<OwnedBucket> chosen, Swap swap, String cause) {
    List<OwnedBucket> buckets = chosen.stream().filter(OwnedBucket::accepting).toList();
    if (buckets.isEmpty()) {
      return Futures.done();
    }
    long startMs = context.loop().nowMs();
    buckets.forEach(OwnedBucket::stopAccepting);
    CompletableFuture<List<IdSnapshot>> ids = Checkpointer.snapshots(ingest, buckets);
    Map<OwnedTable, List<Integer>> byTable = new LinkedHashMap<>();
    for (int i = 0; i < buckets.size(); i++) {
      byTable.computeIfAbsent(buckets.get(i).table(), _ -> new ArrayList<>()).add(i);
    }
    CompletableFuture<Void> move =
        Futures.each(
            byTable.entrySet(),
            table ->
                committed(table.getKey())
                    .thenCompose(_ -> ids)
                    .thenCompose(
                        all ->
                            Futures.map(
                                table.getValue(), i -> handOver(buckets.get(i), swap, all.get(i))))
                    .thenAccept(directory.news()::announce)
                    .exceptionallyCompose(
                        error ->
                            table.getKey().closed()
                                ? Futures.done()
                                : CompletableFuture.failedFuture(error)));
    allMoves = CompletableFuture.allOf(allMoves, move);
    Futures.on(
        move,
        _ -> report(buckets.size(), cause, context.loop().nowMs() - startMs),
        error -> context.life().end("a move failed: " + error.getMessage()));
    return move;
  }

  /**
   * Hands buckets to a node with more room. Those of a spread table stop just before its tick: the
   * version that they must wait for is then made anyway, and its other owners flush no more often.
   */
  CompletableFuture<Void> moveOnTicks(List<OwnedBucket> buckets, Member to) {
    long nowMs = context.loop().wallMs();
    Map<Long, List<OwnedBucket>> byDelayMs = new TreeMap<>();
    for (OwnedBucket bucket : buckets) {
      KnownTable table = bucket.table().known();
      long delayMs =
          Placement.spreads(table.buckets())
              ? Ticks.from(table.ref(), nowMs + BEFORE_TICK_MS) - BEFORE_TICK_MS - nowMs
              : 0;
      byDelayMs.computeIfAbsent(delayMs, _ -> new ArrayList<>()).add(bucket);
    }
    return Futures.each(
        byDelayMs.entrySet(),
        due ->
            context
                .loop()
                .sleep(due.getKey())
                .thenCompose(
                    _ -> move(due.getValue(), _ -> Optional.of(to), to.name() + " had more room")));
  }

  private CompletableFuture<Void> committed(OwnedTable table) {
    return ingest.log().durable().thenCompose(_ -> table.flusher().flushNow());
  }

  private CompletableFuture<BucketRecords.Read> handOver(
      OwnedBucket bucket, Swap swap, IdSnapshot ids) {
    bucket.table().flusher().release(bucket.number());
    return swap.replace(bucket, ids)
        .thenApply(
            read -> {
              bucket.table().remove(bucket);
              return read;
            });
  }

  private static Successors.Bucket describe(OwnedBucket bucket) {
    return new Successors.Bucket(
        bucket.table().known().ref(), bucket.number(), Placement.group(bucket), bucket.load());
  }

  private static Optional<Member> successor(OwnedBucket bucket, Successors plan) {
    KnownTable table = bucket.table().known();
    return plan.of(table.ref(), table.buckets(), bucket.number());
  }

  /**
   * The most that a node takes on at once. One with little load may be cold, and has not shown its
   * speed, so it starts with a quarter of what it should carry, and then at most doubles.
   */
  static long largestStep(long load, long ceiling) {
    return Math.max(load, ceiling / 4);
  }

  private boolean consider(byte[] request) {
    Offer offer = Json.read(request, Offer.class);
    long kept =
        ingest.buckets().stream()
            .mapToLong(OwnedBucket::load)
            .filter(load -> load >= offer.lightLoad())
            .sum();
    boolean willing =
        offer.incarnation().equals(context.self().id())
            && !context.life().over()
            && !ingest.draining()
            && !ingest.shortOfRoom()
            && kept + promised + offer.load() <= offer.ceiling()
            && (offer.lightLoad() > 0
                || promised + offer.load() <= largestStep(kept, offer.ceiling()));
    if (willing) {
      promised += offer.load();
      context.life().after(PROMISE_MS, () -> promised -= offer.load());
    }
    return willing;
  }

  private void report(int buckets, String cause, long tookMs) {
    LOG.info("Handed over {} buckets in {} ms, as {}", buckets, tookMs, cause);
    context.counters().add(Counters.Name.BUCKETS_MOVED, buckets);
    context
        .counters()
        .record(
            new NodeStatus.Handoff(
                context.loop().wallMs(), context.self().name(), cause, buckets, tookMs));
  }
}
