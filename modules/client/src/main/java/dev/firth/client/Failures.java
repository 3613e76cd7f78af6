package dev.firth.client;

import dev.firth.wire.FirthException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes that failed between two flushes. Every flush that waited for them reports them. */
final class Failures {
  private long count;
  private @Nullable FirthException first;

  /** Runs every step, and throws the first of their failures. */
  static void runAll(Stream<Runnable> steps) {
    RuntimeException first = null;
    for (Runnable step : steps.toList()) {
      try {
        step.run();
      } catch (RuntimeException e) {
        first = first == null ? e : first;
      }
    }
    if (first != null) {
      throw first;
    }
  }

  void add(FirthException failure) {
    if (count++ == 0) {
      first = failure;
    }
  }

  boolean isEmpty() {
    return count == 0;
  }

  void throwIfAny() {
    if (first != null) {
      String lead = count == 1 ? "A write failed: " : count + " writes failed. The first: ";
      throw new FirthException(first.code(), lead + first.getMessage(), first);
    }
  }
}
