package dev.firth.cluster.ingest;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing: the member that has been served least goes next. A newcomer starts
 * level with the first in line, so one that asks for little hardly waits.
 */
final class FairQueue<T> {
  /** Stands for the number of a member that has had its turn. */
  private static final long SERVED = -1;

  private record Turn<T>(T member, long served, long number) {}

  private final TreeSet<Turn<T>> turns =
      new TreeSet<>(comparingLong((Turn<T> turn) -> turn.served()).thenComparingLong(Turn::number));
  private final Map<T, Turn<T>> byMember = new HashMap<>();

  /** The turns of members that have left. Leaving wipes out neither charges nor a place in line. */
  private final Map<T, Turn<T>> left = new HashMap<>();

  private long level;
  private long count;

  void add(T member) {
    if (!byMember.containsKey(member)) {
      Turn<T> before = left.getOrDefault(member, new Turn<>(member, level, SERVED));
      long served = Math.max(level, before.served());
      place(
          before.number() == SERVED
              ? last(member, served)
              : new Turn<>(member, served, before.number()));
    }
  }

  void remove(T member) {
    if (byMember.remove(member) instanceof Turn<T> turn) {
      turns.remove(turn);
      left.put(member, turn);
    }
    if (turns.isEmpty()) {
      left.clear();
    }
  }

  /** Moves a member back for what it has been given, though it may have left the line since. */
  void charge(T member, long cost) {
    if (byMember.get(member) instanceof Turn<T> turn) {
      turns.remove(turn);
      place(last(member, turn.served() + cost));
    } else {
      left.computeIfPresent(member, (_, turn) -> new Turn<>(member, turn.served() + cost, SERVED));
    }
  }

  /** The first in line that can be served, for the caller to serve and charge. */
  @Nullable T first(Predicate<T> eligible) {
    return firstAmong(Integer.MAX_VALUE, eligible);
  }

  /** As {@link #first}, but it looks at no more than so many. */
  @Nullable T firstAmong(int most, Predicate<T> eligible) {
    Iterator<Turn<T>> line = turns.iterator();
    for (int i = 0; i < most && line.hasNext(); i++) {
      Turn<T> turn = line.next();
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

  private Turn<T> last(T member, long served) {
    return new Turn<>(member, served, count++);
  }

  private void place(Turn<T> turn) {
    turns.add(turn);
    byMember.put(turn.member(), turn);
  }
}
