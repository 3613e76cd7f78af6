package dev.firth.cluster.ingest;

import dev.firth.runtime.Loop;
import dev.firth.wire.Timeouts;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bucket's record again before its first write, if it has been idle since it was adopted.
 * Until this owner commits a row, the head is also consistent with the previous record. So if the
 * store lost the latest record meanwhile, another process could have given the bucket a second
 * owner.
 */
final class FirstWrite {
  private final Loop loop;
  private final Supplier<CompletableFuture<Void>> confirm;
  private long confirmedMs;
  private @Nullable CompletableFuture<Void> running;

  FirstWrite(Loop loop, Supplier<CompletableFuture<Void>> confirm) {
    this.loop = loop;
    this.confirm = confirm;
    this.confirmedMs = loop.nowMs();
  }

  /** What the write must wait for. Those that waited for the adoption itself wait no longer. */
  @Nullable CompletableFuture<Void> check() {
    long ageMs = loop.nowMs() - confirmedMs;
    // It is renewed early, or a write of many idle buckets might never find them all confirmed.
    if (ageMs > Timeouts.SILENT_MS / 2 && (running == null || running.isDone())) {
      running = confirm.get().thenRun(() -> confirmedMs = loop.nowMs());
    }
    return ageMs > Timeouts.SILENT_MS ? running : null;
  }
}
