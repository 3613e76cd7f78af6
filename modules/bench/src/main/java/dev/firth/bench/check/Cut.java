package dev.firth.bench.check;

import java.util.Map;
import org.apache.iceberg.SnapshotParser;
import org.jspecify.annotations.Nullable;

/**
 * What a version says of time: that it holds every write acknowledged before {@code through}, and
 * none that was sent after.
 *
 * @param through microseconds on the run's clock
 * @param exact false if the version itself denies that it is a cut
 */
record Cut(long through, boolean exact) {
  static final String THROUGH = "firth.complete-through-ms";
  static final String EXACT = "firth.cut";

  /** Null if the version names no time. */
  static @Nullable Cut of(Version version, RunFacts.Clocks clocks) {
    Map<String, String> summary = SnapshotParser.fromJson(version.snapshot()).summary();
    String through = summary.get(THROUGH);
    if (through == null) {
      return null;
    }
    return new Cut(
        (Long.parseLong(through) - clocks.zeroEpochMs()) * 1000,
        !"false".equals(summary.get(EXACT)));
  }
}
