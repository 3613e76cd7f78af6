package dev.firth.cluster.checkpoint;

import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.KnownTable;
import dev.firth.cluster.Records;
import dev.firth.cluster.flush.TableFlusher;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.OwnedTable;
import dev.firth.cluster.membership.Decisions;
import dev.firth.cluster.membership.Heartbeat;
import dev.firth.cluster.membership.Progress;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Moves write IDs out of the log every few seconds, so that a takeover reads little of it, and
 * deletes the segments that nobody can need any more.
 *
 * <p>A table whose rows are late may stay so for hours. Its segments are named in the holdings, and
 * the replay start moves on past them. So the log stays short for all other tables.
 */
public final class Checkpointer {
  /** The peer call that leads to {@link dev.firth.cluster.log.LogWriter#sweepAtNextTrim}. */
  public static final String SWEEP_LOG = "log.sweep";

  private static final long CHECKPOINT_MS = 4_000;
  private static final long TRIM_MS = 2_000;

  /** A holdings object, and the slots that it keeps for each late table. */
  private record Published(String key, Map<TableRef, List<Long>> kept) {}

  private final Context context;
  private final Ingest ingest;
  private final Heartbeat heartbeat;

  /** The holdings objects that have been published and not deleted, oldest first. */
  private final List<Published> published = new ArrayList<>();

  /** What the holdings that are being stored keep. An heir will need it though it is committed. */
  private Map<TableRef, List<Long>> aboutToKeep = Map.of();

  private List<OwnedBucket> checkpointed = List.of();
  private long idsSafeBelowSlot;
  private long packsSettled;
  private boolean running;

  public Checkpointer(Context context, Ingest ingest, Heartbeat heartbeat) {
    this.context = context;
    this.ingest = ingest;
    this.heartbeat = heartbeat;
    context.life().repeat(CHECKPOINT_MS, "A checkpoint of write IDs", this::checkpointAlone);
    context.life().repeat(TRIM_MS, "Trimming the log", this::trim);
    context
        .peers()
        .serve(
            SWEEP_LOG,
            _ -> {
              ingest.log().sweepAtNextTrim();
              return CompletableFuture.completedFuture(new byte[0]);
            });
  }

  /** What the node's record may say now. */
  public Progress progress(Decisions decisions) {
    return new Progress(
        ingest.log().position(),
        replayStart(),
        published.isEmpty() ? null : published.getLast().key(),
        ingest.load(),
        ingest.usage(),
        ingest.draining(),
        Map.of(),
        null,
        null,
        decisions);
  }

  /** Tells the backlog what is stored, and checkpoints early to spare writes a refusal. */
  public void review() {
    ingest.backlog().measureReplay(idsSafeBelowSlot);
    if (ingest.log().replayBytesFrom(idsSafeBelowSlot) >= ingest.backlog().replayLimit() / 3) {
      Futures.logFailure(checkpointAlone(), "An early checkpoint of write IDs");
    }
  }

  private long replayStart() {
    Map<TableRef, List<Long>> kept = kept();
    return ingest.tables().stream()
        .filter(table -> !kept.containsKey(table.known().ref()))
        .mapToLong(table -> firstNeededSlot(table.flusher()))
        .reduce(idsSafeBelowSlot, Math::min);
  }

  private static long firstNeededSlot(TableFlusher flusher) {
    return Math.min(flusher.unmarked().firstSlot(), flusher.firstNeededSlot());
  }

  private Map<TableRef, List<Long>> kept() {
    return published.isEmpty() ? Map.of() : published.getLast().kept();
  }

  /**
   * A table goes on keeping slots until it needs none that the replay start may have passed. That
   * holds after its last bucket has left, too: its rows may still wait for their mark.
   *
   * @param overdue see {@link Ingest#overdueSlots}, as of when the IDs were taken. If an entry has
   *     been confirmed since, its slot is still the only place that has its ID.
   */
  private Map<TableRef, List<Long>> toKeep(Map<TableRef, List<Long>> overdue) {
    Map<TableRef, List<Long>> slots = new LinkedHashMap<>();
    for (OwnedTable table : ingest.tables()) {
      TableFlusher flusher = table.flusher();
      TableRef ref = table.known().ref();
      if (flusher.oldestInvisibleMs() > FlowLimits.LATE_MS
          || flusher.unmarked().ageMs() > FlowLimits.LATE_MS
          || overdue.containsKey(ref)
          || (kept().containsKey(ref) && firstNeededSlot(flusher) < idsSafeBelowSlot)) {
        slots.put(ref, table.neededSlots(overdue.getOrDefault(ref, List.of())));
      }
    }
    return slots;
  }

  private CompletableFuture<Void> checkpointAlone() {
    if (running) {
      return Futures.done();
    }
    running = true;
    return Futures.done().thenCompose(_ -> checkpoint()).whenComplete((_, _) -> running = false);
  }

  private CompletableFuture<Void> checkpoint() {
    List<OwnedBucket> buckets = ingest.buckets();
    Map<TableRef, List<Long>> overdue = ingest.overdueSlots(idsSafeBelowSlot);
    long slot = ingest.firstUnsettledSlot(overdue.keySet());
    // The swap that hands a bucket on may name packs that have been merged away since.
    boolean moving = !buckets.stream().allMatch(OwnedBucket::accepting);
    long settledPacks = moving ? 0 : ingest.ids().settledPacks();
    // An heir that owns nothing still writes packs, which are collected only once they are settled.
    if (slot == idsSafeBelowSlot
        && buckets.equals(checkpointed)
        && settledPacks <= packsSettled
        && toKeep(overdue).equals(kept())) {
      return Futures.done();
    }
    String key = Holdings.key(context.self().id(), slot, context.loop().nonce());
    return snapshots(ingest, buckets)
        .thenCompose(
            ids -> {
              // Every section below the slot is durable by now, and so has reached its flusher.
              Map<TableRef, List<Long>> kept = toKeep(overdue);
              aboutToKeep = kept;
              return context
                  .loop()
                  .compute(encoder(ingest, buckets, ids, kept, settledPacks))
                  .thenCompose(bytes -> context.storage().put(key, bytes))
                  .thenApply(_ -> new Published(key, kept));
            })
        .thenAccept(
            holdings -> {
              published.add(holdings);
              checkpointed = buckets;
              idsSafeBelowSlot = slot;
              packsSettled = settledPacks;
            })
        .whenComplete((_, _) -> aboutToKeep = Map.of());
  }

  /**
   * The buckets' write IDs as of now, given only once the writes that they stand for are durable.
   */
  public static CompletableFuture<List<IdSnapshot>> snapshots(
      Ingest ingest, List<OwnedBucket> buckets) {
    return ingest
        .ids()
        .checkpoint(buckets.stream().map(OwnedBucket::ids).toList())
        .thenCombine(ingest.log().durable(), (ids, _) -> ids);
  }

  private static Callable<byte[]> encoder(
      Ingest ingest,
      List<OwnedBucket> buckets,
      List<IdSnapshot> ids,
      Map<TableRef, List<Long>> kept,
      long settledPacks) {
    Map<KnownTable, List<Holdings.Bucket>> byTable = new LinkedHashMap<>();
    for (int i = 0; i < buckets.size(); i++) {
      OwnedBucket bucket = buckets.get(i);
      byTable
          .computeIfAbsent(bucket.table().known(), _ -> new ArrayList<>())
          .add(new Holdings.Bucket(bucket.number(), bucket.epoch(), ids.get(i)));
    }
    kept.keySet()
        .forEach(ref -> byTable.putIfAbsent(ingest.table(ref).orElseThrow().known(), List.of()));
    List<Holdings.Table> tables =
        byTable.entrySet().stream()
            .map(
                e ->
                    new Holdings.Table(
                        e.getKey().ref(),
                        e.getKey().buckets(),
                        e.getValue(),
                        kept.getOrDefault(e.getKey().ref(), List.of())))
            .toList();
    return () -> Json.write(new Holdings(Records.FORMAT, tables, settledPacks));
  }

  /** Goes by what the record is known to say, since that is what an heir would read. */
  private CompletableFuture<Void> trim() {
    Progress recorded = heartbeat.recorded();
    int named =
        published.stream().map(Published::key).collect(toList()).indexOf(recorded.holdings());
    List<Published> superseded = List.copyOf(published.subList(0, Math.max(0, named)));
    Set<Long> kept =
        Stream.concat(
                published.stream().skip(superseded.size()).map(Published::kept),
                Stream.of(aboutToKeep))
            .flatMap(slots -> slots.values().stream())
            .flatMap(List::stream)
            .collect(toSet());
    // The holdings go first, so that a record which has gone back to them leads no heir astray.
    return context
        .storage()
        .delete(superseded.stream().map(Published::key).toList())
        .thenRun(() -> published.removeAll(superseded))
        .thenCompose(_ -> ingest.log().trim(recorded.replayStart(), kept));
  }
}
