package dev.firth.node;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Types;

/**
 * The writes in {@code stores/0.3.0-rounds.jsonl}, whose table has 16 buckets. A key is given by
 * the bucket that it would have among 32. That store is kept, so these must not change.
 */
final class SpreadWrites {
  /** A doubling parts the first two, and moves the fourth to a new bucket. */
  static final List<Integer> KEYS = List.of(0, 16, 1, 18, 3);

  /** They share no bucket with {@link #KEYS}. */
  static final List<Integer> OTHER_KEYS = List.of(5, 6);

  /** Written with {@link #KEYS}, and in a version. */
  static final List<String> FLUSHED = ids(1);

  /** Written with {@link #KEYS}, then with {@link #OTHER_KEYS}, and in a version. */
  static final List<String> USED_TWICE = ids(2);

  /** Written with {@link #KEYS} and acknowledged, but only in tentative parts of three logs. */
  static final List<String> LOGGED = ids(3);

  /** It came last. Two logs have its tentative parts, and its round is still open. */
  static final String OPEN = "open";

  static final List<Integer> OPEN_KEYS = List.of(0, 1);

  private SpreadWrites() {}

  /** A row for each key, as JSON. */
  static String rows(List<Integer> keys, String note) {
    return keys.stream()
        .map(key -> "{'robot': '%s', 'note': '%s'}".formatted(robot(key), note))
        .collect(joining(",", "[", "]"));
  }

  static String robot(int key) {
    var bucket = Transforms.bucket(32).bind(Types.StringType.get());
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "r" + n)
        .filter(robot -> bucket.apply(robot) == key)
        .findFirst()
        .orElseThrow();
  }

  /** The first four name their homes: in buckets of either set of keys, and in one of neither. */
  private static List<String> ids(int n) {
    return List.of("w@0:" + n, "w@2:" + n, "w@5:" + n, "w@7:" + n, "writer:" + n, "event-" + n);
  }
}
