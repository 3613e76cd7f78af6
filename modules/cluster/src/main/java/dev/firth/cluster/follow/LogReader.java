package dev.firth.cluster.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.KnownTables;
import dev.firth.runtime.Loop;
import dev.firth.tables.BucketPage;
import dev.firth.tables.CommittedRows;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.concurrent.CompletableFuture;

/** Reads the committed part of buckets' logs. */
public record LogReader(Loop loop, KnownTables tables, CommittedRows committed)
    implements BucketReader {
  @Override
  public CompletableFuture<StreamTable> table(TableName name) {
    return tables.reload(name);
  }

  @Override
  public CompletableFuture<BucketPage> read(
      TableRef table, int bucket, long offset, int maxBytes, long waitMs) {
    return committed
        .read(table, bucket, offset, maxBytes)
        .thenCompose(
            page ->
                page.next() > offset
                    ? completedFuture(page)
                    : loop.sleep(waitMs).thenApply(_ -> page));
  }

  @Override
  public CompletableFuture<Long> earliest(TableRef table, int bucket) {
    return committed.earliest(table, bucket);
  }

  @Override
  public CompletableFuture<Long> latest(TableRef table, int bucket) {
    return committed.offsetAt(table, bucket, Long.MAX_VALUE);
  }

  @Override
  public CompletableFuture<Long> offsetAt(TableRef table, int bucket, long timeMs) {
    return committed.offsetAt(table, bucket, timeMs);
  }
}
