package dev.firth.sim;

import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * A broken limit of time or order, for a test that is expected to fail. Any other error, such as a
 * lost write, still fails that test.
 */
@SuppressWarnings("serial")
final class KnownMiss extends AssertionError {
  private KnownMiss(long seed) {
    super("Seed " + seed + " misses the limit");
  }

  /** It stops at the first miss, so give it many times the seeds that one takes on average. */
  static void assertNoneIn(int seeds, LongPredicate misses) {
    LongStream.range(0, seeds)
        .filter(misses)
        .findFirst()
        .ifPresent(
            seed -> {
              throw new KnownMiss(seed);
            });
  }
}
