package dev.firth.store;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Loop;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives each of a {@link Storage}'s requests its priority, its budget and its hedges. */
final class Requests {
  enum Verb {
    READ,
    LIST,
    WRITE,
    DELETE
  }

  /** Two of the largest flushed files, in megabytes. */
  private static final int FLUSH_HEDGES = 64;

  final Loop loop;
  final Store store;
  private final Hedges smallHedges;

  /** One slow segment holds up every write, so the late puts of a merge must not use its hedges. */
  private final Map<Priority, Hedges> largeHedges;

  /**
   * Copies under new keys have their own budget, as futile copies to a slow key use up the other.
   */
  private final Hedges renamedHedges;

  final Losses losses;
  final SlowParts slowParts;
  private final Predicate<String> slow;
  private final RequestBudget reads;
  private final RequestBudget writes;

  /** Null if each request has that of its key. */
  private final @Nullable Priority priority;

  /** {@code better} makes more requests, and so knows better what ails the store. */
  Requests(Loop loop, Store store, @Nullable Requests better) {
    this.loop = loop;
    this.store = store;
    this.smallHedges = new Hedges(64);
    this.largeHedges = new EnumMap<>(Priority.class);
    for (Priority each : Priority.values()) {
      largeHedges.put(
          each, new Hedges(each == Priority.FLUSH ? FLUSH_HEDGES : each.isBackground() ? 3 : 24));
    }
    this.losses = new Losses(loop, better == null ? () -> false : better::lossy);
    this.slowParts = new SlowParts(loop, store);
    this.slow = better == null ? slowParts::holds : better.slow;
    this.renamedHedges = new Hedges(16, smallHedges);
    this.reads = new RequestBudget(loop);
    this.writes = new RequestBudget(loop);
    this.priority = null;
  }

  /** The same budgets, for requests that all have one priority. */
  Requests(Requests shared, Priority priority) {
    this.loop = shared.loop;
    this.store = shared.store;
    this.smallHedges = shared.smallHedges;
    this.largeHedges = shared.largeHedges;
    this.renamedHedges = shared.renamedHedges;
    this.losses = shared.losses;
    this.slowParts = shared.slowParts;
    this.slow = shared.slow;
    this.reads = shared.reads;
    this.writes = shared.writes;
    this.priority = priority;
  }

  long throttled() {
    return reads.totalThrottled() + writes.totalThrottled();
  }

  Hedges renamedHedges() {
    return renamedHedges;
  }

  boolean lossy() {
    long sinceMs = loop.nowMs() - Losses.MEMORY_MS;
    return losses.many() || reads.heldUrgentSince(sinceMs) || writes.heldUrgentSince(sinceMs);
  }

  boolean isSlow(String key) {
    return slow.test(key);
  }

  int keysPerDelete() {
    return writes.batchSize();
  }

  <T> Attempts<T> attempts(
      Verb verb, String key, long bytes, Function<Store, CompletableFuture<T>> request) {
    return attempts(verb, key, bytes, smallHedges, request);
  }

  /** A request that is known to move this many bytes. */
  <T> Attempts<T> transfer(
      Verb verb, String key, long bytes, Function<Store, CompletableFuture<T>> request) {
    long scaled = bytes * loop.scale();
    return attempts(verb, key, scaled, Hedges.isSmall(scaled) ? smallHedges : large(key), request);
  }

  /** A put whose hedges go to other keys. */
  <T> Attempts<T> renamingPut(
      String key, long bytes, Function<Store, CompletableFuture<T>> request) {
    long scaled = bytes * loop.scale();
    return attempts(
            Verb.WRITE, key, scaled, Hedges.isSmall(scaled) ? renamedHedges : large(key), request)
        .renaming();
  }

  /** One try of a write that counts as {@code cost} requests. */
  <T> CompletableFuture<T> writeOnce(String key, int cost, Supplier<CompletableFuture<T>> request) {
    return writes
        .take(priority(key), cost, false)
        .thenCompose(
            _ -> {
              long sentMs = loop.nowMs();
              return request
                  .get()
                  .whenCompleteAsync(
                      (_, error) -> writes.answered(sentMs, false, cost, error), loop);
            });
  }

  private <T> Attempts<T> attempts(
      Verb verb,
      String key,
      long bytes,
      Hedges hedges,
      Function<Store, CompletableFuture<T>> request) {
    boolean read = verb == Verb.READ || verb == Verb.LIST;
    // Polls and loads read records too. In one queue with them, a commit's reads would take
    // seconds.
    Priority rank = read && priority(key) == Priority.COMMIT ? Priority.LOG : priority(key);
    return new Attempts<>(
        this,
        verb,
        key,
        bytes,
        hedges,
        read ? reads : writes,
        verb == Verb.DELETE && !rank.isBackground() ? Priority.UPKEEP : rank,
        request);
  }

  private Hedges large(String key) {
    return requireNonNull(largeHedges.get(priority(key)));
  }

  Priority priority(String key) {
    return priority == null ? Priority.of(key) : priority;
  }
}
