package dev.firth.kafka.produce;

import dev.firth.runtime.Futures;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the partitions which one request names in a table exist. However many they are, they
 * share two lookups and one refusal. Used on the connection's thread.
 */
final class PartitionCheck {
  private final TableName table;
  private final Supplier<CompletableFuture<Integer>> askNode;
  private final Supplier<CompletableFuture<Integer>> askStore;
  private @Nullable CompletableFuture<Integer> known;
  private @Nullable CompletableFuture<Integer> current;

  /** Each future would wrap any other kind of exception anew, with a stack trace of its own. */
  private @Nullable CompletionException absent;

  /** Both suppliers give the table's number of buckets. */
  PartitionCheck(
      TableName table,
      Supplier<CompletableFuture<Integer>> askNode,
      Supplier<CompletableFuture<Integer>> askStore) {
    this.table = table;
    this.askNode = askNode;
    this.askStore = askStore;
  }

  /** A refusal rests on the table as it is now, and not as this node last saw it. */
  CompletableFuture<Void> require(int partition) {
    if (known == null) {
      known = askNode.get();
    }
    return known.thenCompose(
        buckets -> has(buckets, partition) ? Futures.done() : requireNow(partition));
  }

  private CompletableFuture<Void> requireNow(int partition) {
    if (current == null) {
      current = askStore.get();
    }
    return current.thenCompose(
        buckets -> has(buckets, partition) ? Futures.done() : refusal(buckets));
  }

  private CompletableFuture<Void> refusal(int buckets) {
    if (absent == null) {
      absent =
          new CompletionException(
              new FirthException(
                  ErrorCode.NOT_FOUND,
                  "%s has no bucket of that number. Its last is %d".formatted(table, buckets - 1)));
    }
    return CompletableFuture.failedFuture(absent);
  }

  private static boolean has(int buckets, int partition) {
    return partition >= 0 && partition < buckets;
  }
}
