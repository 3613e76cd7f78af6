package dev.firth.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.wire.ProducerBatch;
import dev.firth.wire.ProducerIds;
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

  /** See {@link ProducerBatch#answeredThrough} and {@link ProducerBatch#resumes}. */
  record Heard(long through, boolean resumes) {}

  private Batch.@Nullable Start last;
  private int lastCount;
  private boolean lastResumes;
  private CompletableFuture<Boolean> knownThroughLast = completedFuture(false);

  /**
   * How far the producer has heard its answers. Ask this before noting the batch. An
   * acknowledgement shows nothing, as it may be lost or ignored.
   */
  Heard heardBefore(Batch.Start batch) {
    long through =
        batch.sequence() != 0 && goesBack(batch)
            ? ProducerIds.number(batch.epoch(), batch.sequence())
            : 0;
    return new Heard(through, resumes(batch));
  }

  /** Whether the batch before this one may be unanswered on another connection. */
  private boolean resumes(Batch.Start batch) {
    int step = stepTo(batch);
    if (step == 0) {
      return lastResumes;
    }
    return step < 0 ? batch.sequence() != 0 : step != lastCount && !goesBack(batch);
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
    lastResumes = resumes(batch);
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
