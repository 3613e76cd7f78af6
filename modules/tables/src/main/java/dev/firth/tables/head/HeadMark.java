package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Marks;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Has one head's mark follow streamed rows. One raise serves all who ask during the last. */
final class HeadMark {
  /** The mark after the last raise. If it has changed since, the next swap finds that out. */
  private Marks.@Nullable Mark last;

  private CompletableFuture<Void> raising = Futures.done();
  private long wanted;

  /**
   * Completes once the mark has reached the counter.
   *
   * @param own whether this node made that head. If not, its maker has probably raised the mark.
   */
  CompletableFuture<Void> reach(Marks marks, String key, long counter, boolean own) {
    if (last != null && last.counter() >= counter) {
      return Futures.done();
    }
    wanted = Math.max(wanted, counter);
    if (raising.isDone()) {
      raising =
          (own && last != null ? completedFuture(last) : marks.read(key))
              .thenCompose(mark -> marks.raised(mark, wanted))
              .thenAccept(reached -> last = reached);
    }
    return raising.thenCompose(_ -> reach(marks, key, counter, own));
  }
}
