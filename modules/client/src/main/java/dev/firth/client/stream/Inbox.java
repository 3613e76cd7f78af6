package dev.firth.client.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.wire.Answer;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * The writes that are held or submitted, and that the session's thread has yet to start. They are
 * in no lane, but their callers cannot know that, so they too must not pass a write that is given
 * up.
 */
final class Inbox {
  /** One of so many buckets, or of an unknown number if that is 0. */
  private record Bucket(TableRef table, int number, int of) {
    /** The two may be from either side of a doubling. */
    boolean sharesKeysWith(Bucket other) {
      int fewer = Math.min(of, other.of);
      return table.equals(other.table)
          && (fewer == 0 ? number == other.number : number % fewer == other.number % fewer);
    }
  }

  private final Queue<Write> writes = new ConcurrentLinkedQueue<>();

  /** For any thread. */
  void add(Write write) {
    writes.add(write);
  }

  /** For any thread. False if the write has been given up meanwhile. */
  boolean take(Write write) {
    return write.givenUp == null && writes.remove(write);
  }

  /**
   * Gives up and returns the writes that follow any given-up one of these, or each other, in a
   * bucket. Call it once, just before all these are reported. What is submitted after that goes on:
   * it may be a failed write sent again, and under steady load the failures would never end.
   */
  List<Write> giveUpBehind(List<Write> ended) {
    Map<Bucket, Answer.Refusal> gaps = new HashMap<>(0);
    ended.forEach(write -> noteGaps(write, gaps));
    if (gaps.isEmpty()) {
      return List.of();
    }
    List<Write> followers = new ArrayList<>();
    for (Write write : List.copyOf(writes)) {
      Optional<Bucket> gap =
          buckets(write)
              .flatMap(own -> gaps.keySet().stream().filter(own::sharesKeysWith))
              .findFirst();
      if (gap.isPresent() && take(write)) {
        write.giveUpUnsent(requireNonNull(gaps.get(gap.get())));
        noteGaps(write, gaps);
        followers.add(write);
      }
    }
    return followers;
  }

  private static void noteGaps(Write write, Map<Bucket, Answer.Refusal> gaps) {
    Answer.Refusal refusal = write.givenUp;
    if (refusal != null) {
      buckets(write).forEach(bucket -> gaps.putIfAbsent(bucket, refusal));
    }
  }

  /** Comparisons add no rows, and so have no place in any order. */
  private static Stream<Bucket> buckets(Write write) {
    return write.parts.stream()
        .filter(part -> !part.comparison && !write.isOnlyARepeat())
        .map(part -> new Bucket(part.route.table(), part.route.bucket(), part.buckets));
  }
}
