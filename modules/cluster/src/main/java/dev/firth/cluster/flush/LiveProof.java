package dev.firth.cluster.flush;

import dev.firth.cluster.Context;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this incarnation had not been frozen by some moment, by reading its own record after
 * that moment. A flush says that its buckets have no other rows up to its time. A node that has
 * been frozen may not know it yet, while its buckets take writes elsewhere, so a flush is offered
 * only with this proof. The read runs beside the upload, whereas the next heartbeat would be later.
 */
final class LiveProof {
  /** The flushes of all tables that are cut within this time share one read. */
  private static final long SHARE_MS = Timing.TRIP_MS / 4;

  private final Context context;
  private final LogWriter log;
  private @Nullable CompletableFuture<Void> next;
  private long nextReadMs = Long.MIN_VALUE;

  LiveProof(Context context, LogWriter log) {
    this.log = log;
    this.context = context;
  }

  /** Completes if the incarnation was live at this call. Otherwise the incarnation ends. */
  CompletableFuture<Void> asOfNow() {
    // No bucket changes hands before the seal, so the log can stand in for a slow record.
    return Futures.orAfter(context.loop(), Timing.LATE_MS, byRecord(), log::unsealed);
  }

  private CompletableFuture<Void> byRecord() {
    if (next instanceof CompletableFuture<Void> shared) {
      return shared;
    }
    CompletableFuture<Void> proof = new CompletableFuture<>();
    long nowMs = context.loop().nowMs();
    next = proof;
    context
        .life()
        .after(
            Math.max(nextReadMs, nowMs) - nowMs,
            () -> {
              next = null;
              nextReadMs = context.loop().nowMs() + SHARE_MS;
              read(proof);
            });
    return proof;
  }

  private void read(CompletableFuture<Void> proof) {
    Futures.on(
        NodeRecord.read(context.storage(), context.self().id()),
        record -> {
          if (record.value().state() == NodeRecord.State.LIVE) {
            proof.complete(null);
          } else {
            context.life().end("another node froze its record");
          }
        },
        _ -> context.life().after(Timing.TRIP_MS, () -> read(proof)));
  }
}
