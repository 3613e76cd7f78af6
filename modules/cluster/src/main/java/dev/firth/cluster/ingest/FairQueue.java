package dev.firth.cluster.ingest;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing: the member that has been served least goes next. A newcomer starts
 * level with the first in line, so one that asks for little hardly waits.
 */
final class FairQueue<T> {
  private record Turn<T>(T member, long served, long number) {}

  private final TreeSet<Turn<T>> turns =
      new TreeSet<>(comparingLong((Turn<T> turn) -> turn.served()).thenComparingLong(Turn::number));
  private final Map<T, Turn<T>> byMember = new HashMap<>();

  /** What members that have left had been served, or leaving would wipe out their charges. */
  private final Map<T, Long> servedBefore = new HashMap<>();

  private long level;
  private long count;

  void add(T member) {
    if (!byMember.containsKey(member)) {
      place(member, Math.max(level, servedBefore.getOrDefault(member, level)));
    }
  }

  void remove(T member) {
    if (byMember.remove(member) instanceof Turn<T> turn) {
      turns.remove(turn);
      servedBefore.put(member, turn.served());
    }
    if (turns.isEmpty()) {
      servedBefore.clear();
    }
  }

  /** Moves a member back for what it has been given, though it may have left the line since. */
  void charge(T member, long cost) {
    if (byMember.get(member) instanceof Turn<T> turn) {
      turns.remove(turn);
      place(member, turn.served() + cost);
    } else {
      servedBefore.computeIfPresent(member, (_, served) -> served + cost);
    }
  }

  /** The first in line that can be served, for the caller to serve and charge. */
  @Nullable T first(Predicate<T> eligible) {
    for (Turn<T> turn : turns) {
      if (eligible.test(turn.member())) {
        // Not this member's figure: others may be passing it, and newcomers would fall behind for
        // good.
        level = Math.max(level, turns.first().served());
        return turn.member();
      }
    }
    return null;
  }

  boolean has(Predicate<T> eligible) {
    return turns.stream().anyMatch(turn -> eligible.test(turn.member()));
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }

  private void place(T member, long served) {
    Turn<T> turn = new Turn<>(member, served, count++);
    turns.add(turn);
    byMember.put(member, turn);
  }
}
