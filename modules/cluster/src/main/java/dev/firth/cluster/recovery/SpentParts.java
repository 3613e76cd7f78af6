package dev.firth.cluster.recovery;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.cluster.log.Entry;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.placement.BucketLoad;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Tells which parts of a long log a takeover can forget: those whose write IDs are stored and whose
 * rows are committed.
 *
 * <p>A table whose head cannot be read takes no memory for the parts whose IDs are stored. Its
 * recovery fails, and the log is read again when the head is back.
 */
final class SpentParts {
  private final Context context;
  private final BucketRecords records;
  private final CompletableFuture<Holdings> holdings;
  private final BiConsumer<TableRef, Throwable> unjudged;
  private final Map<TableRef, CompletableFuture<Optional<StreamTable>>> heads = new HashMap<>();

  /** For each bucket, the offset below which its shares are spent. */
  private final Map<BucketLoad.Key, CompletableFuture<Long>> spentBelow = new HashMap<>();

  /** {@code unjudged} hears of each table whose head cannot be read. */
  SpentParts(
      Context context,
      BucketRecords records,
      CompletableFuture<Holdings> holdings,
      BiConsumer<TableRef, Throwable> unjudged) {
    this.unjudged = unjudged;
    this.context = context;
    this.records = records;
    this.holdings = holdings;
  }

  /** Answers with a test that holds for those of these parts that are spent. */
  CompletableFuture<Predicate<Part>> among(List<Part> parts) {
    Set<BucketLoad.Key> buckets = new LinkedHashSet<>();
    parts.forEach(part -> part.entries().forEach(entry -> buckets.add(key(part, entry))));
    return holdings
        .thenCompose(
            held ->
                Futures.each(buckets, key -> spentBelow.computeIfAbsent(key, _ -> find(key, held))))
        .thenApply(_ -> this::isSpent);
  }

  /** The log must outlast a tentative part until its bundle's outcome is found on the store. */
  private boolean isSpent(Part part) {
    return !part.entries().isEmpty()
        && part.tentative() == null
        && part.entries().stream()
            .allMatch(
                entry -> entry.offset() < requireNonNull(spentBelow.get(key(part, entry))).join());
  }

  /** A bucket that the holdings lack has been handed on, or was adopted after they were written. */
  private CompletableFuture<Long> find(BucketLoad.Key key, Holdings held) {
    Optional<Holdings.Bucket> bucket = held.bucket(key.table(), key.number());
    if (bucket.isEmpty()) {
      return inTime(records.read(key.table(), key.number()))
          .thenApply(
              read -> read.record().closed() ? Long.MAX_VALUE : read.record().committedBelow())
          .exceptionally(_ -> 0L);
    }
    long stored = bucket.get().ids().through();
    return heads
        .computeIfAbsent(key.table(), table -> inTime(context.streams().load(table)))
        .thenApply(
            head -> head.map(it -> Math.min(stored, it.committed(key.number()))).orElse(stored))
        .exceptionally(
            error -> {
              unjudged.accept(key.table(), error);
              return stored;
            });
  }

  /** One table's key that does not answer must not hold up the reading of the log. */
  private <T> CompletableFuture<T> inTime(CompletableFuture<T> read) {
    return Futures.within(context.loop(), Timing.SLOW_TAKEOVER_MS, "A read", read);
  }

  private static BucketLoad.Key key(Part part, Entry entry) {
    return new BucketLoad.Key(part.table(), entry.bucket());
  }
}
