package dev.firth.tables;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps no committed row, so a bucket's earliest offset is the head's. */
record NoCommittedRows(StreamTables streams) implements CommittedRows {
  @Override
  public CompletableFuture<BucketPage> read(TableRef table, int bucket, long offset, int maxBytes) {
    return head(table)
        .thenApply(
            head -> {
              if (offset < head.committed(bucket)) {
                throw BucketPage.notKept(table, bucket, offset, head.committed(bucket));
              }
              return new BucketPage(head, List.of(), offset, offset);
            });
  }

  @Override
  public CompletableFuture<Long> earliest(TableRef table, int bucket) {
    return head(table).thenApply(head -> head.committed(bucket));
  }

  @Override
  public CompletableFuture<Long> offsetAt(TableRef table, int bucket, long timeMs) {
    return earliest(table, bucket);
  }

  private CompletableFuture<StreamTable> head(TableRef table) {
    return streams
        .find(table)
        .thenApply(
            head ->
                head.orElseThrow(
                    () -> new FirthException(ErrorCode.STALE_TABLE, table + " has been dropped")));
  }
}
