package dev.firth.cluster.recovery;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Paces one heir's recovery of a sealed log's tables. A table takes about 30 requests. Begun all at
 * once, thousands would fill the node's connections for seconds, none would finish before the last,
 * and the node's own log would wait behind them.
 *
 * <p>Steps run in the order in which they are queued, a limited number at a time. Beside those, a
 * few tables for which writes are waiting run their steps at once.
 */
final class RecoveryQueue {
  /** A step has two or three requests out, so these take one thread's connections. */
  static final int STEPS_AT_ONCE = 384;

  /** Fewer, because acknowledged rows come before new writes. */
  private static final int WANTED_AT_ONCE = STEPS_AT_ONCE / 8;

  /** After twice the usual time, a table is waiting for something else, and gives its place up. */
  private static final long PLACE_MS = 2_000;

  /** A table's two events: writes are waiting for it and it has a place, and it has ended. */
  private static final class Entry {
    final CompletableFuture<Void> hurried = new CompletableFuture<>();
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    boolean wanted;
  }

  private final Loop loop;
  private final Gate steps = new Gate(STEPS_AT_ONCE);
  private final Gate wanted = new Gate(WANTED_AT_ONCE);
  private final Map<TableRef, Entry> entries = new HashMap<>();

  RecoveryQueue(Loop loop) {
    this.loop = loop;
  }

  /** Runs a step of a table's recovery in its turn. */
  <T> CompletableFuture<T> run(TableRef table, Supplier<CompletableFuture<T>> step) {
    Entry entry = entries.computeIfAbsent(table, _ -> new Entry());
    CompletableFuture<Void> turn = entry.hurried.copy();
    CompletableFuture<T> result = turn.thenCompose(_ -> step.get());
    if (!turn.isDone()) {
      var _ = steps.run(1, () -> turn.complete(null) ? holdPlace(result) : Futures.done());
    }
    return result;
  }

  /** Lets a table pass the others, if it is being recovered. */
  void want(TableRef table) {
    if (entries.get(table) instanceof Entry entry && !entry.wanted) {
      entry.wanted = true;
      var _ =
          wanted.run(
              1,
              () -> {
                entry.hurried.complete(null);
                return holdPlace(entry.ended);
              });
    }
  }

  /** Notes that a table's recovery has succeeded or failed. */
  void ended(TableRef table) {
    if (entries.remove(table) instanceof Entry entry) {
      entry.ended.complete(null);
    }
  }

  private CompletableFuture<Void> holdPlace(CompletableFuture<?> until) {
    return Futures.within(loop, PLACE_MS, "A table's recovery", until).handle((_, _) -> null);
  }
}
