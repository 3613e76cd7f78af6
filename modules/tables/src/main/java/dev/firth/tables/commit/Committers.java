package dev.firth.tables.commit;

import static java.util.Comparator.comparingLong;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.tables.Head;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One table's committers as this node knows them, and the changes that it has on offer there.
 *
 * <p>The head names up to three owners of the table's buckets, in order, so all nodes agree on them
 * without asking. If fewer are named, or some have gone, the other nodes fill up the list in an
 * order that follows from the table's name.
 */
final class Committers {
  private static final Logger LOG = LoggerFactory.getLogger(Committers.class);

  static final int COUNT = 3;

  private static final long REVIEW_MS = Timing.TRIP_MS / 2;

  private final Context context;
  private final Loop loop;
  private final Membership owners;
  private final TableName table;
  private final Committer local;
  private final List<Delivery> deliveries = new ArrayList<>();
  private Loop.Timer timer = () -> {};

  /** The latest head that a delivery has met. It lacks its snapshots. */
  private Head heard = Head.ABSENT;

  /** The stand-ins that this node has turned to since rows were last committed. */
  private final Set<Peer> turnedTo = new HashSet<>();

  /** By name, what each committer has said or done since rows were last committed. */
  private final Map<String, String> obstacles = new TreeMap<>();

  private long heardMs;
  private long refreshMs = Long.MIN_VALUE;
  private List<Long> stalledAt = List.of();
  private long stalledSinceMs;

  /** Whether the last offer of flushes ended without a commit, so that they will come again. */
  private boolean givenBack;

  /**
   * Until when each node's reason holds. A sole owner comes first for its own oldest flush, and a
   * committer that waits for that flush must not excuse it.
   */
  private final Map<Peer, Long> excusedUntilMs = new HashMap<>();

  Committers(Context context, Calls calls, TableName table) {
    this.context = context;
    this.loop = context.loop();
    this.owners = context.owners();
    this.table = table;
    this.local = new Committer(context, calls, table, this::head);
    this.heardMs = loop.nowMs();
  }

  TableName table() {
    return table;
  }

  /** This node's own queue for the table. */
  Committer local() {
    return local;
  }

  /** The latest head that this node has read, written or been told of. */
  Head head() {
    Head cached = context.heads().cached(table).head();
    return heard.counter() > cached.counter() ? heard : cached;
  }

  void learn(Head head) {
    remember(head);
    reviewAfter(0);
  }

  private void remember(Head head) {
    heardMs = loop.nowMs();
    heard = head.counter() > heard.counter() ? head.withoutSnapshots() : heard;
  }

  /** Looks whether another node has moved the head, unless it has just looked. */
  void refresh() {
    if (loop.nowMs() >= refreshMs) {
      refreshMs = loop.nowMs() + 2 * Timing.TRIP_MS;
      // If the read fails, so will the commit, which reports it.
      Futures.on(context.heads().read(table), _ -> local.review(), _ -> {});
    }
  }

  /** A question shows who gathers the table's flushes, which may be news here. */
  void askedBy(Stragglers.Asker asker) {
    Head head = head();
    if (!deliveries.isEmpty()
        && asker.counter() > head.counter()
        && !asker.node().equals(head.committer())) {
      refresh();
    }
  }

  /** Adds the committers that have not gone, in order, until there are so many, or three. */
  void fill(Set<Peer> order, int wanted, Predicate<Peer> gone) {
    int most = Math.min(wanted, COUNT);
    addUpTo(most, order, head().committers(), gone);
    if (order.size() < most) {
      addUpTo(
          most, order, owners.members().stream().sorted(comparingLong(this::rank)).toList(), gone);
    }
  }

  private static void addUpTo(int most, Set<Peer> order, List<Peer> nodes, Predicate<Peer> gone) {
    nodes.stream().takeWhile(_ -> order.size() < most).filter(gone.negate()).forEach(order::add);
  }

  /**
   * With a hash of table and node, nodes whose rosters differ a little still agree on the first.
   */
  private long rank(Peer node) {
    return new SplittableRandom(31L * table.toString().hashCode() + node.id().hashCode())
        .nextLong();
  }

  /**
   * To a node that is out of the cluster itself, all others seem to have gone. One that answers may
   * only have lost a heartbeat.
   */
  boolean gone(Peer node) {
    return !node.equals(owners.self())
        && owners.reachesStore()
        && owners.condition(node.id()) == Membership.Condition.UNWELL
        && !owners.answers(node.id());
  }

  /**
   * For how long this node has had flushes on offer while no rows were committed. Later flushes go
   * wherever the oldest goes. Time in which this node cannot reach the store does not count, as the
   * committer probably cannot either.
   *
   * <p>If this node comes first, a version that has overtaken its own swap earns it no new time.
   */
  long stalledMs(Peer first) {
    List<Long> offsets = offsetsIn(head());
    if (!offsets.equals(stalledAt) || !owners.reachesStore()) {
      turnedTo.clear();
      obstacles.clear();
      stalledAt = offsets;
      stalledSinceMs = loop.nowMs();
    }
    long stalledMs = loop.nowMs() - stalledSinceMs;
    return first.equals(owners.self()) ? Math.max(stalledMs, local.overtakenSwapMs()) : stalledMs;
  }

  static List<Long> offsetsIn(Head head) {
    return head.visible().map(it -> it.progress().offsets()).orElse(List.of());
  }

  void noteReason(Peer node) {
    excusedUntilMs.values().removeIf(ms -> ms <= loop.nowMs());
    excusedUntilMs.put(node, loop.nowMs() + Timing.COMMITTERS_TURN_MS);
  }

  /** Whether a committer has just said that it {@link Committer#hasAReason}. */
  boolean hasAReason(Peer node) {
    return loop.nowMs() < excusedUntilMs.getOrDefault(node, Long.MIN_VALUE);
  }

  void noteObstacle(Peer node, String activity) {
    obstacles.put(node.name(), activity);
  }

  /** Says, for people, why the flushes that this node has on offer are in no version yet. */
  String obstacle() {
    if (!owners.reachesStore()) {
      return owners.self().name() + " cannot reach the store";
    }
    Map<String, String> all = new TreeMap<>(obstacles);
    if (!local.idle()) {
      all.put(owners.self().name(), local.activity());
    }
    return all.isEmpty()
        ? "No committer has answered"
        : all.entrySet().stream()
            .map(said -> "The committer " + said.getKey() + " " + said.getValue())
            .collect(Collectors.joining(". "));
  }

  void noteStandIn(Peer node) {
    if (turnedTo.add(node)) {
      LOG.warn("Commits to {} are late or failing, and are offered to {} too", table, node.name());
      context.counters().add(Counters.Event.COMMIT_FAILOVERS, 1);
    }
  }

  /** Starts a delivery, and keeps it going until it has an outcome. */
  void start(Delivery delivery) {
    if (!givenBack && deliveries.stream().noneMatch(Delivery::hasFlushes)) {
      stalledSinceMs = loop.nowMs();
    }
    // A full cache may drop the head meanwhile.
    remember(head());
    deliveries.add(delivery);
    if (deliveries.size() == 1) {
      reviewAfter(REVIEW_MS);
    }
    var _ =
        delivery
            .outcome()
            .whenComplete(
                (_, _) -> {
                  givenBack = delivery.hasFlushes() ? delivery.isOpenIn(head()) : givenBack;
                  if (deliveries.remove(delivery) && deliveries.isEmpty()) {
                    timer.cancel();
                  }
                });
    delivery.review();
  }

  private void reviewAfter(long ms) {
    timer.cancel();
    if (!deliveries.isEmpty()) {
      timer =
          loop.schedule(
              ms,
              () -> {
                reviewAfter(REVIEW_MS);
                List.copyOf(deliveries).forEach(Delivery::review);
              });
    }
  }

  boolean idleFor(long ms) {
    return deliveries.isEmpty() && local.idleFor(ms) && loop.nowMs() - heardMs > ms;
  }
}
