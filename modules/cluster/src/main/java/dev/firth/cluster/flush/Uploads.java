package dev.firth.cluster.flush;

import static java.util.Comparator.comparingLong;

import dev.firth.cluster.Stage;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * When each flush goes to the store. Connections share a slow link evenly, so the oldest flush is
 * done soonest if newer ones wait. Once uploads are behind, large ones therefore queue. They leave
 * oldest first: one, and then two for each that ends, until the link is behind again.
 */
final class Uploads {
  /** Uploads that take longer than this mean that the link to the store is behind. */
  private static final long MAX_UPLOAD_MS = 1_200;

  /** A flush no larger than this never waits. */
  private static final long SMALL_BYTES = 1 << 20;

  /** A flush goes anyway when its rows are this old, in case the others are stuck, not slow. */
  private static final long DEFERRED_AGE_MS = 6_000;

  private record Deferred(long sinceMs, long atMs, CompletableFuture<Void> turn) {}

  private final Loop loop;
  private final Stage stage;
  private final Queue<Deferred> deferred = new PriorityQueue<>(comparingLong(Deferred::sinceMs));
  private int large;
  private long mostLarge;

  Uploads(Loop loop) {
    this.loop = loop;
    this.stage = new Stage(loop, MAX_UPLOAD_MS);
  }

  /** Starts an upload in its turn. Its oldest row has been durable since {@code sinceMs}. */
  <T> CompletableFuture<T> start(long bytes, long sinceMs, Supplier<CompletableFuture<T>> upload) {
    if (bytes <= SMALL_BYTES / loop.scale()) {
      return Futures.done().thenCompose(_ -> stage.during(upload.get()));
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    if (deferred.isEmpty() && !stage.behind()) {
      turn.complete(null);
    } else {
      deferred.add(new Deferred(sinceMs, loop.nowMs(), turn));
      // Once the incarnation has ended, nothing else may come to let it go and free its files.
      loop.schedule(Math.max(0, sinceMs + DEFERRED_AGE_MS - loop.nowMs()), this::review);
    }
    return turn.thenCompose(
            _ -> {
              large++;
              return stage.during(upload.get());
            })
        .whenComplete(
            (_, _) -> {
              large--;
              mostLarge++;
              review();
            });
  }

  boolean behind() {
    return stage.behind()
        || (deferred.peek() instanceof Deferred oldest
            && loop.nowMs() - oldest.atMs() > MAX_UPLOAD_MS);
  }

  /** Lets go the flushes whose turn has come. */
  void review() {
    mostLarge = stage.behind() ? 0 : Math.max(1, mostLarge);
    while (deferred.peek() instanceof Deferred oldest
        && (large < mostLarge || loop.nowMs() - oldest.sinceMs() >= DEFERRED_AGE_MS)) {
      deferred.remove().turn().complete(null);
    }
  }
}
