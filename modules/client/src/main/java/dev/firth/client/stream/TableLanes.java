package dev.firth.client.stream;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.Timeouts;
import dev.firth.wire.UnaskedWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client's writes to one table in order.
 *
 * <p>Owners keep the order only within a lane, so no key may be in two lanes at once. While every
 * unfinished write is of one bucket, each bucket has a lane. While any is spread, all go in a
 * single lane to one coordinator. Between the two, and between two numbers of buckets, new writes
 * are held until the lanes are empty.
 */
final class TableLanes {
  /** After so long a pause, what the coordinator could take is no longer known. */
  private static final long WINDOW_KEPT_MS = Timeouts.HANDOFF_MS;

  /** What the session keeps it under. */
  final Object key;

  private final Map<Route, BucketQueue> lanes = new LinkedHashMap<>(2);

  /** The crowded buckets that have no lane just now. Their next write must still ask. */
  private final Set<Route> crowded = new HashSet<>(0);

  /** The writes that are in no lane yet, oldest first. */
  private final Deque<Write> held = new ArrayDeque<>(1);

  /** The N of the lanes, or {@link Payload#SPREAD}. */
  private int buckets;

  /** How many unfinished writes are spread. */
  private int spread;

  private @Nullable Route coordinator;

  /** It outlasts a lane, which a gateway empties between most of its writes. */
  private UnaskedWindow spreadWindow = new UnaskedWindow();

  private long lastSpreadMs;

  TableLanes(Object key) {
    this.key = key;
  }

  Collection<BucketQueue> lanes() {
    return lanes.values();
  }

  /** Whether it has no write, and knows nothing that a later one could use. */
  boolean isAsNew() {
    return lanes.isEmpty()
        && held.isEmpty()
        && (key instanceof Write || (crowded.isEmpty() && coordinator == null));
  }

  void add(Write write) {
    held.add(write);
    spread += write.payload.isSpread() ? 1 : 0;
  }

  boolean hasUnfinished(String id) {
    return Stream.concat(held.stream(), lanes().stream().flatMap(lane -> lane.unfinished.stream()))
        .anyMatch(write -> write.id().equals(id));
  }

  /** A write that has been given up, and whose caller will be told only after older writes end. */
  @Nullable Write givenUpButUntold() {
    Write last = held.peekLast();
    return last != null && last.isGivenUp() ? last : null;
  }

  /** Moves the held writes whose turn has come into their lanes, and returns those lanes. */
  Set<BucketQueue> release(Consumer<Write> entered) {
    if (held.isEmpty()) {
      return Set.of();
    }
    Set<BucketQueue> filled = new LinkedHashSet<>(2);
    while (!held.isEmpty()) {
      int wanted = spread > 0 ? Payload.SPREAD : held.element().payload.buckets();
      if (wanted != buckets && !lanes.isEmpty()) {
        break;
      }
      buckets = wanted;
      Write write = held.remove();
      BucketQueue lane = laneFor(write);
      lane.add(write);
      entered.accept(write);
      filled.add(lane);
    }
    return filled;
  }

  private BucketQueue laneFor(Write write) {
    Route route = write.payload.route();
    boolean isSpread = buckets == Payload.SPREAD;
    if (isSpread) {
      coordinator = coordinator == null ? route : coordinator;
      route = coordinator;
      if (lanes.isEmpty() && write.submittedAtMs - lastSpreadMs > WINDOW_KEPT_MS) {
        spreadWindow = new UnaskedWindow();
      }
      lastSpreadMs = write.submittedAtMs;
    }
    BucketQueue lane = lanes.get(route);
    if (lane == null) {
      lane = new BucketQueue(this, route, isSpread, isSpread ? spreadWindow : new UnaskedWindow());
      lane.crowded = !crowded.isEmpty() && crowded.remove(route);
      lanes.put(route, lane);
    }
    return lane;
  }

  /** Whether the coordinator's bucket was gone. The next spread lane then chooses another. */
  boolean forgetCoordinatorUnless(IntPredicate exists) {
    if (coordinator == null || exists.test(coordinator.bucket())) {
      return false;
    }
    coordinator = null;
    return true;
  }

  /** Takes out the writes at the front of a lane that have their last answers. */
  void takeEnded(BucketQueue lane, List<Write> into) {
    if (lane.unfinished.isEmpty()) {
      return;
    }
    while (!lane.unfinished.isEmpty() && lane.unfinished.getFirst().canEnd()) {
      Write write = lane.unfinished.removeFirst();
      spread -= write.payload.isSpread() ? 1 : 0;
      into.add(write);
    }
    if (lane.unfinished.isEmpty()) {
      lanes.remove(lane.route);
      if (lane.crowded) {
        crowded.add(lane.route);
      }
    }
  }

  /** Takes every write back, so that each can be changed, and holds them in their old order. */
  void startOver(Consumer<Write> change) {
    List<Write> all = new ArrayList<>(held);
    for (BucketQueue lane : lanes.values()) {
      all.addAll(lane.unfinished);
      lane.abandon();
    }
    lanes.clear();
    spreadWindow = new UnaskedWindow();
    held.clear();
    spread = 0;
    all.sort(Comparator.comparingLong(Write::number));
    for (Write write : all) {
      change.accept(write);
      add(write);
    }
  }

  /** Gives up a lane's writes and the held ones, so that none is written after a gap. */
  void giveUp(BucketQueue lane, Answer.Refusal refusal) {
    lane.giveUp(refusal);
    for (Write write : held) {
      write.resume(List.of());
      if (write.outcome == null) {
        write.giveUp(refusal);
      }
    }
  }
}
