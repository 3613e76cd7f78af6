package dev.firth.cluster.ownership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads and swaps bucket records. A swap answers with whatever the record then is. */
public final class BucketRecords {
  /**
   * A bucket's record as it was read.
   *
   * @param etag null for a bucket that has never had an owner
   */
  public record Read(TableRef table, int bucket, BucketRecord record, @Nullable String etag) {}

  static final String PREFIX = "buckets/";

  private static final BucketRecord UNBORN =
      new BucketRecord(Records.FORMAT, 0, "", null, false, IdSnapshot.EMPTY);

  private final Context context;

  public BucketRecords(Context context) {
    this.context = context;
  }

  public CompletableFuture<Read> read(TableRef table, int bucket) {
    return context.storage().get(key(table, bucket)).thenApply(f -> parse(table, bucket, f));
  }

  CompletableFuture<Read> handOver(Read from, @Nullable Member to, IdSnapshot ids) {
    return swap(from, to, false, ids);
  }

  CompletableFuture<Read> close(Read from) {
    return swap(from, null, true, IdSnapshot.EMPTY);
  }

  /** Takes a bucket from a retired owner, which never wrote to it. */
  CompletableFuture<Void> vacate(String key, Stored<BucketRecord> from) {
    BucketRecord old = from.value();
    BucketRecord next =
        new BucketRecord(
            Records.FORMAT, old.epoch() + 1, context.loop().nonce(), null, false, old.ids());
    return context.storage().swap(key, from.etag(), Json.write(next)).thenAccept(_ -> {});
  }

  /** The record under which a bucket was adopted, as far as a swap needs it. */
  static Read of(OwnedBucket bucket) {
    BucketRecord record =
        new BucketRecord(Records.FORMAT, bucket.epoch(), "", null, false, IdSnapshot.EMPTY);
    return new Read(bucket.table().known().ref(), bucket.number(), record, bucket.recordEtag());
  }

  private CompletableFuture<Read> swap(
      Read from, @Nullable Member owner, boolean closed, IdSnapshot ids) {
    long epoch = from.record().epoch() + 1;
    BucketRecord next =
        new BucketRecord(Records.FORMAT, epoch, context.loop().nonce(), owner, closed, ids);
    return context
        .storage()
        .swap(key(from.table(), from.bucket()), from.etag(), Json.write(next))
        .thenApply(swap -> parse(from.table(), from.bucket(), swap.current()));
  }

  private static Read parse(TableRef table, int bucket, Optional<Blob> found) {
    return Stored.parse(found, BucketRecord.class)
        .map(stored -> new Read(table, bucket, stored.value(), stored.etag()))
        .orElse(new Read(table, bucket, UNBORN, null));
  }

  private static String key(TableRef table, int bucket) {
    return PREFIX + table.uuid() + "/" + bucket;
  }
}
