package dev.firth.server.status;

import dev.firth.cluster.Member;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The nodes that this one has seen leave the cluster in the last day, and not come back. */
final class Departures {
  private static final int KEPT = 256;
  private static final long KEPT_MS = TimeUnit.DAYS.toMillis(1);

  record Departure(Member member, long atMs) {
    /** Whether one of these members has the node's name or its address. */
    boolean isBackAmong(List<Member> members) {
      return members.stream()
          .anyMatch(
              other -> other.name().equals(member.name()) || other.url().equals(member.url()));
    }
  }

  private final ArrayDeque<Departure> departures = new ArrayDeque<>();
  private List<Member> members = List.of();

  /** A node that is joining knows no members, which does not mean that they have left. */
  void observe(List<Member> now, long wallMs) {
    if (!now.isEmpty() && !now.equals(members)) {
      Set<Member> staying = Set.copyOf(now);
      members.stream()
          .filter(member -> !staying.contains(member))
          .forEach(member -> departures.add(new Departure(member, wallMs)));
      departures.removeIf(departure -> departure.isBackAmong(now));
      members = now;
    }
    while (departures.size() > KEPT
        || (!departures.isEmpty() && wallMs - departures.getFirst().atMs() > KEPT_MS)) {
      departures.removeFirst();
    }
  }

  /** The members as they were last known. */
  List<Member> members() {
    return members;
  }

  List<Departure> all() {
    return List.copyOf(departures);
  }
}
