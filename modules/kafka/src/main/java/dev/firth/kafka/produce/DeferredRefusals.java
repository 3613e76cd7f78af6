package dev.firth.kafka.produce;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps a final refusal from doubling the batches before it, on one connection and partition.
 *
 * <p>After such a refusal, an idempotent producer sends its unanswered batches again under new
 * numbers, though they may have been logged. Some may be waiting at another node. So a bad batch is
 * first told to retry, which a producer does only behind its earlier batches, and is refused when
 * it comes back.
 */
final class DeferredRefusals {
  /** A producer has five batches under way at most. */
  private static final int MOST = 16;

  private final SequencedSet<Batch.Start> deferred = new LinkedHashSet<>(0);

  /** The answer to a bad batch, once the connection's earlier ones have theirs. */
  Throwable answerTo(Batch.Start batch, Throwable refusal) {
    if (batch.sequence() == 0 || deferred.remove(batch)) {
      return refusal;
    }
    deferred.add(batch);
    if (deferred.size() > MOST) {
      deferred.removeFirst();
    }
    return new FirthException(
        ErrorCode.OUT_OF_ORDER,
        "Send the batch again behind the earlier ones, to be refused: " + refusal.getMessage());
  }

  /** Notes that a batch is in doubt, so those behind it must be deferred once more. */
  void retrying(Batch.Start batch) {
    // Sequence numbers wrap at 31 bits.
    deferred.removeIf(later -> (later.sequence() - batch.sequence()) << 1 > 0);
  }
}
