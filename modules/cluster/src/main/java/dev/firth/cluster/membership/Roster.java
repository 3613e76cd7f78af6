package dev.firth.cluster.membership;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The incarnations that have joined and are not yet retired, as far as this node knows. It decides
 * who watches whom and where buckets go, never who owns them. Each version is made on the store, by
 * {@link StoredRoster}, and spreads from node to node as a change.
 */
public final class Roster {
  /** What all nodes together ask of a key that all may want, whatever their number. */
  static final int SHARED_READS_PER_SECOND = 25;

  private static final Comparator<Member> BY_NAME =
      Comparator.comparing(Member::name).thenComparing(Member::id);

  private static final Comparator<Member> BY_ID = Comparator.comparing(Member::id);

  /** A node that is further behind is sent the whole list. */
  private static final int KEPT_CHANGES = 32;

  /** The difference between two versions. Version 0 is empty. */
  record Change(long from, long to, List<Member> added, List<String> removed) {}

  /** Changes that follow one another. */
  record Update(List<Change> changes) {}

  private final Context context;
  private final Queue<Change> changes = new ArrayDeque<>();

  /** When each address left, unless it has come back. */
  private final Map<String, Long> leftMs = new HashMap<>();

  /** Every address that a member has had. */
  private final Set<String> addresses = new HashSet<>();

  private long counter;
  private List<Member> members = List.of();
  private List<Member> ring = List.of();
  private Map<String, Member> byId = Map.of();

  public Roster(Context context) {
    this.context = context;
  }

  /** The members by name, so that a restarted node keeps its place. */
  public List<Member> members() {
    return members;
  }

  public Optional<Member> member(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  public boolean contains(Member member) {
    return byId.containsKey(member.id());
  }

  /** The members by ID, which is random, so that neighbours do not tend to fail together. */
  List<Member> ring() {
    return ring;
  }

  /** The member so many places before this node on the ring. */
  Member predecessor(int step) {
    return ring.get(Math.floorMod(indexOf(context.self()) - step, ring.size()));
  }

  /** The other members, in their order on the ring after this one. */
  Stream<Member> successors(Member member) {
    int from = indexOf(member);
    return IntStream.range(1, ring.size()).mapToObj(step -> ring.get((from + step) % ring.size()));
  }

  /** How many nodes have left lately and not come back. */
  public int lately() {
    leftMs.values().removeIf(atMs -> context.loop().nowMs() - atMs > Timing.MEMORY_MS);
    return leftMs.size();
  }

  /** How long each node must wait between reads of a key that all of them may be reading. */
  public long sharedReadPauseMs() {
    return Math.max(Timing.TRIP_MS, 1_000L * members.size() / SHARED_READS_PER_SECOND);
  }

  long counter() {
    return counter;
  }

  /** What a node lacks that has the given version, or null if nothing. */
  @Nullable Update since(long known) {
    if (known >= counter) {
      return null;
    }
    List<Change> lacking = changes.stream().dropWhile(change -> change.from() != known).toList();
    return new Update(
        lacking.isEmpty() ? List.of(new Change(0, counter, members, List.of())) : lacking);
  }

  void apply(Update update) {
    for (Change change : update.changes()) {
      if (change.from() == 0) {
        learn(change.to(), change.added());
      } else if (change.from() == counter) {
        learn(change.to(), merge(members, change.added(), Set.copyOf(change.removed())));
      }
    }
  }

  static List<Member> merge(List<Member> members, List<Member> added, Set<String> removed) {
    return Stream.concat(members.stream(), added.stream())
        .filter(member -> !removed.contains(member.id()))
        .distinct()
        .sorted(BY_NAME)
        .toList();
  }

  /** Takes in a whole version, in name order, unless a later one is known. */
  void learn(long version, List<Member> next) {
    if (version <= counter) {
      return;
    }
    Map<String, Member> nextById = next.stream().collect(toMap(Member::id, member -> member));
    List<Member> added = next.stream().filter(member -> !contains(member)).toList();
    List<Member> removed = members.stream().filter(m -> !nextById.containsKey(m.id())).toList();
    if (version - counter > KEPT_CHANGES) {
      // It may replace one that went back, after which equal numbers need not mean equal lists.
      changes.clear();
    } else if (counter > 0) {
      changes.add(new Change(counter, version, added, removed.stream().map(Member::id).toList()));
    }
    if (changes.size() > KEPT_CHANGES) {
      changes.remove();
    }
    removed.forEach(member -> leftMs.put(member.url(), context.loop().nowMs()));
    if (lately() > 0) {
      leftMs.keySet().removeAll(next.stream().map(Member::url).collect(toSet()));
    }
    counter = version;
    members = next;
    ring = next.stream().sorted(BY_ID).toList();
    byId = nextById;
    for (Member member : added) {
      // A connection may lead to the address's last process, which can live on and refuse all.
      if (!addresses.add(member.url())) {
        context.peers().hangUp(member.url());
      }
    }
  }

  private int indexOf(Member member) {
    int found = Collections.binarySearch(ring, member, BY_ID);
    return found < 0 ? -found - 1 : found;
  }
}
