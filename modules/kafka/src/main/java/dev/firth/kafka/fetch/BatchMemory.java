package dev.firth.kafka.fetch;

import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/**
 * The memory for encoding one page. It tells a passing shortage from a record that can never fit.
 */
final class BatchMemory {
  private final BodyBudget.Claim claim;
  private long leftBytes;

  BatchMemory(BodyBudget budget, BodyBudget.Claim claim, BucketPage page) {
    this.claim = claim;
    leftBytes = budget.largestClaim() - page.bytes();
  }

  /** Throws {@link ErrorCode#OVERLOADED} or {@link ErrorCode#TOO_LARGE}. */
  void grow(int bytes) {
    if (bytes > leftBytes) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A record is too large for the node's --memory");
    }
    claim.grow(bytes);
    leftBytes -= bytes;
  }
}
