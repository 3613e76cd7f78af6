package dev.firth.bench.workload;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checks that the parts of a workload make of themselves as they are read. */
final class Rules {
  private Rules() {}

  static void require(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalArgumentException(problem);
    }
  }

  static <T> T given(@Nullable T value, String field) {
    if (value == null) {
      throw new IllegalArgumentException(field + " is missing");
    }
    return value;
  }

  static void positive(double value, String field) {
    require(value > 0, field + " must be given, and above 0");
  }

  static void notNegative(double value, String field) {
    require(value >= 0, field + " must not be negative");
  }

  static void fraction(double value, String field) {
    require(0 <= value && value <= 1, field + " must be from 0 to 1");
  }

  static void distinct(List<String> names, String what) {
    Set<String> seen = new HashSet<>();
    names.forEach(name -> require(seen.add(name), "two " + what + " are named " + name));
  }
}
