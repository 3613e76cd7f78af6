package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.store.Stored;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation's heartbeats. They run on a loop of their own, and share only the volatile fields
 * with the node's loop. They pause when that loop stops reporting, so a hung node is taken over.
 */
public final class Pulse {
  private static final long PERIOD_MS = 400;

  /** A longer gap between two heartbeats means that this node, or its store, was not well. */
  private static final long GAP_MS = 1_400;

  private static final long MAIN_LOOP_PATIENCE_MS = 1_500;

  private record Report(Progress progress, long atMs) {}

  private record Landed(NodeRecord record, long sentMs, long atMs, long unbrokenSinceMs) {}

  private final Context context;
  private final Loop loop;
  private final Store store;
  private final Storage storage;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile Report report;
  private volatile @Nullable Landed landed;
  private volatile NodeRecord.State wanted = NodeRecord.State.LIVE;

  public Pulse(Context context, Loop pulseLoop, Store pulseStore) {
    this.context = context;
    this.loop = pulseLoop;
    this.store = pulseStore;
    this.storage = new Storage(pulseLoop, pulseStore);
    this.report = new Report(Progress.START, context.loop().nowMs());
    context.life().onEnd(_ -> stopAs(NodeRecord.State.FROZEN));
  }

  /** Creates the record and starts to beat. */
  public CompletableFuture<Void> start() {
    Member self = context.self();
    NodeRecord first =
        new NodeRecord(Records.FORMAT, 0, self.id(), self, NodeRecord.State.LIVE, Progress.START);
    return context
        .storage()
        .swap(NodeRecord.key(self.id()), null, Json.write(first))
        .thenAccept(
            swap -> {
              Stored<NodeRecord> record =
                  Stored.parse(swap.current(), NodeRecord.class).orElseThrow();
              loop.execute(() -> landed(record, loop.nowMs() - PERIOD_MS));
            });
  }

  /** Sets what the next heartbeats say. The node's loop calls this several times a second. */
  public void report(Progress progress) {
    report = new Report(progress, context.loop().nowMs());
  }

  /** Ends the record as retired, which says that the node holds nothing that anyone needs. */
  public CompletableFuture<Void> retire() {
    stopAs(NodeRecord.State.RETIRED);
    return stopped;
  }

  public boolean landing() {
    return context.loop().nowMs() - landingSinceMs() >= 0;
  }

  /** Since when heartbeats have landed without a gap; far in the future if they do not now. */
  public long landingSinceMs() {
    Landed last = landed;
    boolean recent = last != null && context.loop().nowMs() - last.atMs() <= GAP_MS;
    return last != null && recent ? last.unbrokenSinceMs() : Long.MAX_VALUE / 2;
  }

  /** When the last heartbeat that landed was sent. The record was not frozen before then. */
  public long provenMs() {
    Landed last = landed;
    return last == null ? Long.MIN_VALUE / 2 : last.sentMs();
  }

  /** What the record is known to say. */
  public Progress recorded() {
    Landed last = landed;
    return last == null ? Progress.START : last.record().progress();
  }

  /** How many heartbeats have landed. */
  public long beats() {
    Landed last = landed;
    return last == null ? 0 : last.record().counter();
  }

  /** Tries once to read a byte of any key, by the same way as the heartbeats go. */
  CompletableFuture<Boolean> reads(String key) {
    return Futures.enter(loop, () -> store.getRange(key, 0, 1))
        .handleAsync((_, error) -> error == null, context.loop());
  }

  private void stopAs(NodeRecord.State state) {
    if (wanted == NodeRecord.State.LIVE) {
      wanted = state;
    }
  }

  private void beat(Stored<NodeRecord> record) {
    long startMs = loop.nowMs();
    NodeRecord.State state = wanted;
    Report latest = report;
    if (state == NodeRecord.State.LIVE && startMs - latest.atMs() > MAIN_LOOP_PATIENCE_MS) {
      loop.schedule(PERIOD_MS / 4, () -> beat(record));
      return;
    }
    Futures.on(
        NodeRecord.move(loop, storage, record, state, latest.progress()),
        next -> landed(next, startMs),
        error -> stop("its heartbeats failed: " + error.getMessage()));
  }

  private void landed(Stored<NodeRecord> record, long startMs) {
    if (record.value().state() != NodeRecord.State.LIVE) {
      stop(wanted == NodeRecord.State.RETIRED ? "it was drained" : "another node froze its record");
      return;
    }
    long nowMs = loop.nowMs();
    Landed last = landed;
    long sinceMs = last != null && nowMs - last.atMs() <= GAP_MS ? last.unbrokenSinceMs() : nowMs;
    landed = new Landed(record.value(), startMs, nowMs, sinceMs);
    loop.schedule(Math.max(0, startMs + PERIOD_MS - nowMs), () -> beat(record));
  }

  private void stop(String reason) {
    context
        .loop()
        .execute(
            () -> {
              context.life().end(reason);
              stopped.complete(null);
            });
  }
}
