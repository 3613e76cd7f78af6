package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.runtime.Futures;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A table as one connection's Fetches know it. Used on the loop. */
final class Topic {
  private final BucketReader reader;
  private final Function<TableName, CompletableFuture<StreamTable>> tables;
  final TableName name;
  final Parents parents;
  private @Nullable CompletableFuture<TableRef> ref;
  private int buckets;
  private boolean doubled;

  Topic(
      BucketReader reader,
      Function<TableName, CompletableFuture<StreamTable>> tables,
      TableName name,
      Parents parents) {
    this.parents = parents;
    this.reader = reader;
    this.tables = tables;
    this.name = name;
  }

  /** As {@link BucketReader#read}. The name is looked up again once its table is gone. */
  CompletableFuture<BucketPage> read(int bucket, long offset, int maxBytes, long waitMs) {
    CompletableFuture<BucketPage> result = new CompletableFuture<>();
    Futures.on(
        lookUp(bucket)
            .thenCompose(
                table ->
                    result.isDone() ? completedFuture(table) : findFloor(table, bucket, offset))
            .thenCompose(
                table ->
                    result.isDone()
                        ? completedFuture(table)
                        : parents.passed(bucket, offset).thenApply(_ -> table)),
        table -> {
          if (result.isDone()) {
            return;
          }
          CompletableFuture<BucketPage> read = reader.read(table, bucket, offset, maxBytes, waitMs);
          Futures.on(read, this::noteBuckets, failure -> noteFailure(bucket, failure));
          Futures.pipe(read, result);
          Futures.on(result, _ -> {}, _ -> read.cancel(false));
        },
        result::completeExceptionally);
    return result;
  }

  /** True once after each doubling. */
  boolean takeDoubled() {
    boolean was = doubled;
    doubled = false;
    return was;
  }

  private CompletableFuture<TableRef> lookUp(int bucket) {
    if (ref == null || ref.isCompletedExceptionally() || (ref.isDone() && bucket >= buckets)) {
      ref =
          tables
              .apply(name)
              .thenApply(
                  table -> {
                    buckets = table.layout().buckets();
                    parents.learn(table);
                    return table.ref();
                  });
    }
    return ref;
  }

  private CompletableFuture<TableRef> findFloor(TableRef table, int bucket, long offset) {
    CompletableFuture<Void> found =
        parents.findFloor(bucket, offset, each -> reader.earliest(table, each));
    Futures.on(found, _ -> {}, failure -> noteFailure(bucket, failure));
    return found.thenApply(_ -> table);
  }

  private void noteBuckets(BucketPage page) {
    parents.learn(page.table());
    doubled |= page.table().layout().buckets() > buckets;
    buckets = Math.max(buckets, page.table().layout().buckets());
  }

  private void noteFailure(int bucket, Throwable failure) {
    parents.readFailed(bucket);
    if (failure instanceof FirthException refusal && refusal.code() == ErrorCode.STALE_TABLE) {
      ref = null;
    }
  }
}
