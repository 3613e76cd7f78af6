package dev.firth.cluster.directory;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.log.Tail;
import dev.firth.cluster.time.ClockDate;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Feature;
import dev.firth.store.Marks;
import dev.firth.store.Stored;
import dev.firth.tables.Evidence;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  public record Read(TableRef table, int bucket, BucketRecord record, @Nullable String etag) {
    /**
     * The head has all the rows that the record does not name. A bucket is split only once the head
     * shows the doubling, and closed only once the head shows the drop.
     */
    Evidence evidence() {
      return new Evidence(
          table, bucket, record.committedBelow(), record.buckets(), record.closed());
    }

    /** What the bucket goes on from, if nobody has written under this record. */
    public IdSnapshot ids(StreamTable head) {
      return etag == null ? IdSnapshot.emptyAt(head.origin()) : record.ids();
    }
  }

  public static final String PREFIX = "buckets/";

  private static final BucketRecord UNBORN =
      new BucketRecord(Records.FORMAT, 0, "", null, false, IdSnapshot.EMPTY, 0);

  /** Above every epoch that a node may remember of a record that is lost. */
  private static final long LAST_EPOCH = Integer.MAX_VALUE;

  private final Context context;

  /** The highest epoch seen under each key. A record is never deleted, and its epoch only rises. */
  private final Map<String, Long> epochs = new HashMap<>();

  /** Marks that were read before a swap, so that the new owner can raise them without a read. */
  private final Map<String, Marks.Mark> marksSeen = new HashMap<>();

  /** The nonce of the last record that this node has tried to put under each key. */
  private final Map<String, String> nonces = new HashMap<>();

  public BucketRecords(Context context) {
    this.context = context;
  }

  /** Whether this node wrote the record, and not another whose swap came first. */
  public boolean isOwnWork(Read read) {
    return read.record().nonce().equals(nonces.get(key(read.table(), read.bucket())));
  }

  /** The record of a bucket that is known to have had an owner. */
  public CompletableFuture<Read> read(TableRef table, int bucket) {
    return read(table, bucket, 1);
  }

  /** The record of a bucket that may never have had an owner. */
  public CompletableFuture<Read> find(TableRef table, int bucket) {
    return read(table, bucket, 0);
  }

  /** Fails, and stops the table, if the record is older than this epoch or than one seen before. */
  CompletableFuture<Read> read(TableRef table, int bucket, long leastEpoch) {
    String key = key(table, bucket);
    long floor = Math.max(leastEpoch, epochs.getOrDefault(key, 0L));
    return context
        .storage()
        .damage()
        .guard(
            table.name(),
            () -> context.storage().get(key).thenApply(f -> parse(table, bucket, f, floor)));
  }

  /** As {@link #read}, for a record that is about to be replaced by another node than its owner. */
  public CompletableFuture<Read> readMarked(TableRef table, int bucket, long leastEpoch) {
    return Futures.both(
        read(table, bucket, leastEpoch),
        mark(table, bucket),
        (read, mark) -> atLeast(read, mark.counter()));
  }

  /** Fails if a later owner has adopted the bucket, and its record is no longer on the store. */
  CompletableFuture<Void> holdToMark(Read read) {
    return mark(read.table(), read.bucket())
        .thenCompose(mark -> atLeast(read, mark.counter()))
        .thenAccept(_ -> {});
  }

  /** Until an owner's first commit, only its record and this mark show that it may have written. */
  CompletableFuture<Void> markAdopted(Read read) {
    // A mark that has changed since it was seen loses its swap, and is then read.
    return takeMarkSeen(read)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> context.storage().marks().read(key(read.table(), read.bucket())))
        .thenCompose(mark -> context.storage().marks().raise(mark, read.record().epoch()))
        .thenCompose(epoch -> atLeast(read, epoch))
        .thenAccept(_ -> {});
  }

  /** The mark as it was before this record's owner raised it, if this node has seen that. */
  Optional<Marks.Mark> takeMarkSeen(Read read) {
    return Optional.ofNullable(marksSeen.remove(key(read.table(), read.bucket())))
        .filter(mark -> mark.counter() < read.record().epoch());
  }

  /**
   * Reads the marks of buckets that are about to leave, which saves their next owners two trips. It
   * never fails, and gives up once it can save nothing.
   */
  public CompletableFuture<Void> readMarksAhead(List<OwnedBucket> buckets) {
    CompletableFuture<Void> read =
        Futures.each(buckets, bucket -> mark(bucket.table().known().ref(), bucket.number()));
    return Futures.within(context.loop(), 2 * Timing.TRIP_MS, "Reading marks", read)
        .exceptionally(_ -> null);
  }

  void sawMark(Marks.Mark mark) {
    marksSeen.put(mark.key(), mark);
  }

  private CompletableFuture<Marks.Mark> mark(TableRef table, int bucket) {
    return context
        .storage()
        .marks()
        .read(key(table, bucket))
        .thenApply(
            mark -> {
              sawMark(mark);
              return mark;
            });
  }

  /** The record may have moved on, and its mark with it, since it was read. */
  private CompletableFuture<Read> atLeast(Read read, long epoch) {
    epochs.merge(key(read.table(), read.bucket()), epoch, Math::max);
    return read.record().epoch() >= epoch
        ? CompletableFuture.completedFuture(read)
        : read(read.table(), read.bucket());
  }

  public CompletableFuture<Read> handOver(
      Read from, @Nullable Member to, IdSnapshot ids, List<Tail> tails) {
    return swap(from, to, false, ids, from.record().buckets(), tails);
  }

  /** Closes a bucket, leaving the record of its lower half in a table of so many buckets. */
  public CompletableFuture<Read> split(Read from, IdSnapshot ids, int buckets) {
    if (!from.record().tails().isEmpty()) {
      throw new IllegalStateException(
          "A bucket is split only with all its rows committed: " + from);
    }
    return swap(from, null, false, ids.forHalves(buckets / 2), buckets, List.of());
  }

  /** Gives the upper half the same record, unless it has one. */
  public CompletableFuture<Read> addUpperHalf(Read lower) {
    int buckets = lower.record().buckets();
    Read unborn = new Read(lower.table(), lower.bucket() + buckets / 2, UNBORN, null);
    return split(unborn, lower.record().ids(), buckets);
  }

  /** Puts a copy of the lower half's record in the place of what the upper half has. */
  public CompletableFuture<Read> replaceUpperHalf(Read lower, Read upper) {
    return swap(upper, null, false, lower.record().ids(), lower.record().buckets(), List.of());
  }

  public CompletableFuture<Read> close(Read from) {
    return swap(from, null, true, IdSnapshot.EMPTY, 0, List.of());
  }

  /** As {@link #close}, for a record that cannot be read. */
  public CompletableFuture<Read> closeDamaged(TableRef table, int bucket) {
    BucketRecord closed =
        new BucketRecord(
            format(), LAST_EPOCH, context.loop().nonce(), null, true, IdSnapshot.EMPTY, 0);
    return context
        .storage()
        .replaceDamaged(key(table, bucket), () -> read(table, bucket), Json.write(closed))
        .thenCompose(_ -> find(table, bucket));
  }

  /** Takes a bucket from a retired owner, which never wrote to it. */
  public CompletableFuture<Void> vacate(String key, Stored<BucketRecord> from) {
    BucketRecord old = from.value();
    BucketRecord next =
        new BucketRecord(
            format(),
            old.epoch() + 1,
            context.loop().nonce(),
            null,
            false,
            old.ids(),
            old.buckets(),
            old.tails(),
            old.sinceMs(),
            old.sinceEra());
    // One that is behind its mark has moved on since, or is named when its bucket is wanted.
    return context
        .storage()
        .marks()
        .read(key)
        .thenCompose(
            mark ->
                mark.counter() > old.epoch()
                    ? Futures.done()
                    : context
                        .storage()
                        .swap(key, from.etag(), Json.write(next))
                        .thenAccept(_ -> {}));
  }

  /** The record under which a bucket was adopted, as far as a swap needs it. */
  public static Read of(OwnedBucket bucket) {
    BucketRecord record =
        new BucketRecord(
            Records.FORMAT,
            bucket.epoch(),
            "",
            null,
            false,
            IdSnapshot.EMPTY,
            bucket.splitUnder(),
            bucket.table().flusher().inherited().of(bucket.number()),
            0,
            null);
    return new Read(bucket.table().known().ref(), bucket.number(), record, bucket.recordEtag());
  }

  private CompletableFuture<Read> swap(
      Read from,
      @Nullable Member owner,
      boolean closed,
      IdSnapshot ids,
      int buckets,
      List<Tail> tails) {
    long epoch = from.record().epoch() + 1;
    ClockDate since = context.clock().date();
    BucketRecord next =
        new BucketRecord(
            format(),
            epoch,
            context.loop().nonce(),
            owner,
            closed,
            ids,
            buckets,
            tails,
            since.ms(),
            since.era());
    nonces.put(key(from.table(), from.bucket()), next.nonce());
    return context
        .storage()
        .swap(key(from.table(), from.bucket()), from.etag(), Json.write(next))
        .thenApply(
            swap -> parse(from.table(), from.bucket(), swap.current(), Math.max(1, epoch - 1)))
        .whenComplete(
            (_, error) ->
                context
                    .storage()
                    .damage()
                    .found(
                        from.table().name(),
                        error,
                        () -> read(from.table(), from.bucket(), Math.max(1, epoch - 1))))
        // A record that has been restored may be the same under a new ETag.
        .thenCompose(
            now ->
                now.record().epoch() < epoch
                    ? swap(now, owner, closed, ids, buckets, tails)
                    : CompletableFuture.completedFuture(now));
  }

  /**
   * A release without live tails would take their writers for sealed, so it must refuse these. From
   * then on a record has the cluster's level, so that no earlier release can take a bucket.
   */
  private int format() {
    return context.level().allows(Feature.LIVE_TAILS) ? context.level().current() : Records.FORMAT;
  }

  private Read parse(TableRef table, int bucket, Optional<Blob> found, long floor) {
    if (found.isEmpty() && floor == 0) {
      return new Read(table, bucket, UNBORN, null);
    }
    String key = key(table, bucket);
    Stored<BucketRecord> stored = Stored.require(key, found, BucketRecord.class);
    if (stored.value().epoch() < floor) {
      throw DamagedException.wentBack(key, floor, stored.value().epoch());
    }
    epochs.merge(key, stored.value().epoch(), Math::max);
    return new Read(table, bucket, stored.value(), stored.etag());
  }

  public static String key(TableRef table, int bucket) {
    return PREFIX + table.uuid() + "/" + bucket;
  }
}
