package dev.firth.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.wire.ProducerIds;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells, from what one connection sees of one partition, whether an idempotent producer knows the
 * outcomes of all its earlier batches.
 *
 * <p>Only then may a batch be refused for good. The producer answers that by sending its unanswered
 * batches again under new numbers, which doubles any that were in fact logged.
 */
final class EarlierBatches {
  /** Sequence numbers wrap at 2^31, so a longer step forward is a step back. */
  private static final int LONGEST_STEP = 1 << 30;

  /**
   * How far the producer has been answered, as a {@linkplain ProducerIds number} or 0.
   *
   * @param isSure false if it may have given up waiting for those answers
   */
  record Heard(long through, boolean isSure) {}

  private record Acknowledged(long producerId, long through, int count) {}

  /** The epochs in which the connection has refused a batch of any partition for good. */
  private final BitSet refusedEpochs;

  private @Nullable Acknowledged acknowledged;
  private Batch.@Nullable Start last;
  private int lastCount;
  private CompletableFuture<Boolean> knownThroughLast = completedFuture(false);

  EarlierBatches(BitSet refusedEpochs) {
    this.refusedEpochs = refusedEpochs;
  }

  /**
   * Ask this before noting the batch. Clients close a connection whose answers are late, but
   * librdkafka can be set to keep it and ignore them. So the acknowledgements of an ended epoch are
   * sure only if a refusal explains its end. Even then, a batch of several records may have timed
   * out with its first one, and the others come back.
   */
  Heard heardBefore(Batch.Start batch) {
    if (batch.sequence() != 0) {
      return new Heard(
          goesBack(batch) ? ProducerIds.number(batch.epoch(), batch.sequence()) : 0, true);
    } else if (acknowledged == null || acknowledged.producerId() != batch.producerId()) {
      return new Heard(0, true);
    }
    long through = acknowledged.through();
    return new Heard(
        through, acknowledged.count() == 1 && refusedEpochs.get(ProducerIds.epoch(through)));
  }

  void acknowledge(Batch.Start batch, int count) {
    long through = ProducerIds.number(batch.epoch(), (long) batch.sequence() + count);
    acknowledged = new Acknowledged(batch.producerId(), through, count);
  }

  void refuse(Batch.Start batch) {
    refusedEpochs.set(batch.epoch());
  }

  /** A producer that goes back begins with its first unanswered batch. */
  boolean goesBack(Batch.Start batch) {
    int step = stepTo(batch);
    return step == 0 || step > LONGEST_STEP;
  }

  /**
   * Notes a batch that has arrived. If the result is false, it will be true once the producer has
   * been told to send the batch again, and has got that far.
   *
   * @param answeredForGood completes with false if the producer is told to send this batch again
   */
  CompletableFuture<Boolean> areKnownBefore(
      Batch.Start batch, int count, CompletableFuture<Boolean> answeredForGood) {
    CompletableFuture<Boolean> known = areKnownBefore(batch);
    last = batch;
    lastCount = count;
    knownThroughLast = known.thenCombine(answeredForGood, Boolean::logicalAnd);
    return known;
  }

  private CompletableFuture<Boolean> areKnownBefore(Batch.Start batch) {
    int step = stepTo(batch);
    if (step < 0) {
      // Earlier batches may be under way on another connection.
      return completedFuture(batch.sequence() == 0);
    }
    return step == lastCount ? knownThroughLast : completedFuture(goesBack(batch));
  }

  /** The distance from the last batch, or -1 if that was of another producer or epoch. */
  private int stepTo(Batch.Start batch) {
    return last == null || last.producerId() != batch.producerId() || last.epoch() != batch.epoch()
        ? -1
        : (batch.sequence() - last.sequence()) & Integer.MAX_VALUE;
  }
}
