package dev.firth.cluster.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Counters;
import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.ProducerIds;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the batches of idempotent Kafka producers in one bucket. A producer's whole state is the
 * highest of its {@link ProducerIds} among the bucket's write IDs, so it survives whatever they do.
 */
final class Producers {
  /** Bounds on the cache. A producer that it lacks may wait for one read of the store. */
  private static final int MOST_CACHED = 4_096;

  private static final long IDLE_MS = 60_000;

  /** The digests are those of the producer's last batches, and null until they are needed. */
  private record Cached(
      CompletableFuture<Long> highest,
      @Nullable CompletableFuture<List<Digest>> digests,
      long sinceMs,
      @Nullable Gap refused) {}

  /** A batch that was refused for good, because the records before its start are missing. */
  private record Gap(long start, long hash) {}

  private final OwnedBucket bucket;
  private final OwnedTable table;

  /** By writer, least recently written first. */
  private final SequencedMap<String, Cached> cache = new LinkedHashMap<>(0);

  Producers(OwnedBucket bucket) {
    this.bucket = bucket;
    this.table = bucket.table();
  }

  /** Answers the batch, or returns what to wait for before asking again. */
  @Nullable CompletableFuture<Void> decide(Share sent, Consumer<Answer> callback) {
    String writer = ProducerIds.writer(sent.id());
    CompletableFuture<Long> lookUp = highestOf(writer, sent.id());
    if (lookUp.state() != CompletableFuture.State.SUCCESS) {
      return lookUp.thenAccept(_ -> {});
    }
    long highest = lookUp.resultNow();
    long number = ProducerIds.unwrap(ProducerIds.number(sent.id()), highest);
    Share batch = sent.named(writer + ":" + number, sent.digest());
    if (bucket.beforeLookUp(batch.id()) instanceof CompletableFuture<Void> wait) {
      return wait;
    }
    long answeredThrough = ProducerIds.unwrap(batch.batch().answeredThrough(), highest);
    if (batch.batch().recordHashes().hasRemaining()
        && highest != 0
        && ProducerIds.epoch(number) > ProducerIds.epoch(highest)) {
      if (bucket.beforeLookUp(writer + ":" + highest) instanceof CompletableFuture<Void> wait) {
        return wait;
      }
      CompletableFuture<List<Digest>> last = lastDigestsOf(writer, batch.id());
      if (last.state() != CompletableFuture.State.SUCCESS) {
        return last.thenAccept(_ -> {});
      } else if (last.resultNow().stream().anyMatch(logged -> overlaps(batch, logged))) {
        table.log().answer(renumbered(), callback);
        return null;
      }
    }
    Sighting seen = number > highest ? Sighting.NEVER : bucket.ids().recall(batch.id());
    if (seen instanceof Sighting.Pending pending) {
      return pending.ready();
    } else if (!(seen instanceof Sighting.Never)) {
      Sighting hash = bucket.ids().recall(ProducerIds.hashId(batch.id()));
      if (hash instanceof Sighting.Pending pending) {
        return pending.ready();
      }
      table.tickets().add(batch.place().ticket());
      table.log().answer(answerRepeat(batch, seen, hash), callback);
    } else if (ProducerIds.epoch(number) < ProducerIds.epoch(highest)) {
      table.log().answer(fenced(highest), callback);
    } else if (table.takes(batch.basis())
        && !follows(number - batch.rowCount(), highest, answeredThrough)
        && !goesOnAfterGap(writer, batch, highest, answeredThrough)) {
      table.log().answer(outOfSequence(highest), callback);
    } else {
      Runnable beforeLogging =
          () -> {
            remember(writer, completedFuture(number));
            // A batch's own digest comes almost wholly from its last record.
            logClaim(batch, ProducerIds.hashId(batch.id()));
            if (batch.batch().resumes()) {
              logClaim(batch, ProducerIds.resumptionId(batch.id()));
            }
          };
      return bucket.logNew(batch, beforeLogging, callback);
    }
    return null;
  }

  /** Logs the batch's whole hash under another ID, without rows. */
  private void logClaim(Share batch, String id) {
    Share claim =
        batch.part(batch.bucket(), 0, ByteBuffer.allocate(0)).named(id, batch.batch().hash());
    table.settlement.append(bucket, claim, 0, _ -> {});
  }

  /** Drops the producers that are idle, or too many. */
  void trim() {
    long idleBeforeMs = table.context().loop().nowMs() - IDLE_MS;
    while (cache.firstEntry() instanceof Map.Entry<String, Cached> oldest
        && (cache.size() > MOST_CACHED || oldest.getValue().sinceMs() < idleBeforeMs)
        && !isAheadOfIds(oldest.getKey(), oldest.getValue().highest())) {
      cache.pollFirstEntry();
    }
  }

  /** A batch that is logged behind an undecided bundle is not among the write IDs yet. */
  private boolean isAheadOfIds(String writer, CompletableFuture<Long> highest) {
    return highest.state() == CompletableFuture.State.SUCCESS
        && bucket.holdsId(writer + ":" + highest.resultNow());
  }

  /**
   * A producer that the bucket has never heard of may have written to a dropped table of the same
   * name. It may start anywhere, as long as it has no earlier batch to send.
   */
  private static boolean follows(long start, long highest, long answeredThrough) {
    return start == highest
        || (start > highest && ProducerIds.sequence(start) == 0)
        || (highest == 0 && start == answeredThrough);
  }

  /**
   * A restore can leave a gap, which fails one batch. Most producers then begin a new epoch, but
   * KafkaJS gives its next records the same numbers. That shows that it has given the batch up.
   */
  private boolean goesOnAfterGap(String writer, Share batch, long highest, long answeredThrough) {
    Gap gap = new Gap(ProducerIds.number(batch.id()) - batch.rowCount(), batch.batch().hash());
    if (gap.start() < highest || gap.start() != answeredThrough) {
      return false;
    }
    Cached known = requireNonNull(cache.get(writer));
    if (known.refused() instanceof Gap refused && refused.start() == gap.start()) {
      return refused.hash() != gap.hash();
    }
    cache.putLast(
        writer, new Cached(known.highest(), known.digests(), table.context().loop().nowMs(), gap));
    return false;
  }

  private CompletableFuture<Long> highestOf(String writer, String id) {
    if (cache.get(writer) instanceof Cached known && !known.highest().isCompletedExceptionally()) {
      return known.highest();
    }
    CompletableFuture<Long> highest = bucket.ids().highestNumber(id);
    remember(writer, highest);
    return highest;
  }

  private CompletableFuture<List<Digest>> lastDigestsOf(String writer, String id) {
    Cached known = requireNonNull(cache.get(writer));
    CompletableFuture<List<Digest>> digests = known.digests();
    if (digests == null || digests.isCompletedExceptionally()) {
      digests = bucket.ids().lastDigests(id);
      cache.putLast(
          writer,
          new Cached(known.highest(), digests, table.context().loop().nowMs(), known.refused()));
    }
    return digests;
  }

  /**
   * When any record fails, a producer begins a new epoch with all its unanswered records, though
   * they may be logged. It drops those that have expired, but splits no batch otherwise. So if the
   * epoch's first batch has any logged record, it has the last record of a logged batch.
   */
  private boolean overlaps(Share first, Digest logged) {
    long origin = table.known().outline().origin();
    LongBuffer hashes = first.batch().recordHashes().asLongBuffer();
    return IntStream.range(0, hashes.limit())
        .anyMatch(
            i ->
                ProducerIds.endsWith(
                    logged.value() - origin, hashes.get(i), bucket.nextOffset() - origin));
  }

  /** The records may be new and only equal, so they must not be acknowledged. */
  private Answer renumbered() {
    return new Answer.Refusal(
        ErrorCode.RENUMBERED,
        ("These records may be stored already, so they were not stored now. %s has one of them,"
                + " or an equal one, from before another record was refused or timed out")
            .formatted(bucket));
  }

  private void remember(String writer, CompletableFuture<Long> highest) {
    cache.putLast(writer, new Cached(highest, null, table.context().loop().nowMs(), null));
  }

  private Answer answerRepeat(Share batch, Sighting seen, Sighting hash) {
    OptionalLong offset =
        Repeats.digests(seen).stream()
            .mapToLong(first -> first.offsetOfBatch(batch.digest()))
            .filter(at -> at >= 0 && at < bucket.nextOffset())
            .findFirst();
    if (offset.isEmpty() || !agrees(hash, batch.batch().hash())) {
      return new Answer.Refusal(
          ErrorCode.ID_REUSED, bucket + " has other records under these sequence numbers");
    }
    table.context().counters().add(Counters.Name.DUPLICATES, 1);
    String owner = table.context().self().url();
    return new Answer.Ack(
        bucket.number(), bucket.epoch(), offset.getAsLong(), batch.rowCount(), true, owner);
  }

  /** Whether a batch's claim has this hash. Release 0.4.0 logged no claims. */
  static boolean agrees(Sighting claim, long hash) {
    return claim instanceof Sighting.Never
        || Repeats.digests(claim).stream().anyMatch(kept -> kept.value() == hash);
  }

  private Answer fenced(long highest) {
    return new Answer.Refusal(
        ErrorCode.PRODUCER_FENCED,
        "%s has records of this producer's later epoch %d"
            .formatted(bucket, ProducerIds.epoch(highest)));
  }

  private Answer outOfSequence(long highest) {
    return new Answer.Refusal(
        ErrorCode.OUT_OF_SEQUENCE,
        "%s expects this producer's sequence number %d in epoch %d"
            .formatted(
                bucket,
                ProducerIds.sequence(highest) & Integer.MAX_VALUE,
                ProducerIds.epoch(highest)));
  }
}
