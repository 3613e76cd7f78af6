package dev.firth.cluster.ingest;

import dev.firth.runtime.Loop;
import dev.firth.wire.Timeouts;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has a bucket that has been idle since its adoption read its record again before it takes a write.
 * Until the owner commits a row, the head agrees with the record before this one too. So if the
 * record is lost or goes back, a process that has seen neither gives the bucket a second owner.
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
