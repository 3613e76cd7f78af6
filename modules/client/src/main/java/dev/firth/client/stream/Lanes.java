package dev.firth.client.stream;

import dev.firth.client.route.Route;
import dev.firth.wire.TableRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;

/** A client's lanes. A write ends once it is answered and is first in each of its lanes. */
final class Lanes {
  private record Waiter(List<Write> writes, CountDownLatch ended) {}

  private final Map<Route, Lane> lanes = new LinkedHashMap<>(4);

  /** The crowded buckets that have no lane just now. Their next write must still ask. */
  private final Set<Route> crowded = new HashSet<>(0);

  private final List<Waiter> waiters = new ArrayList<>(0);

  private final Inbox inbox;

  Lanes(Inbox inbox) {
    this.inbox = inbox;
  }

  Collection<Lane> all() {
    return lanes.values();
  }

  Lane add(Part part) {
    Lane lane = lanes.computeIfAbsent(part.route, Lane::new);
    lane.crowded |= !crowded.isEmpty() && crowded.remove(part.route);
    lane.add(part);
    part.lane = lane;
    return lane;
  }

  /**
   * A write that has been given up in one of this one's buckets, and whose caller has not been told
   * as it waits for an older write elsewhere. All behind it are given up too, so it is the last.
   */
  Optional<Write> givenUpBefore(Write write) {
    for (Part part : write.parts) {
      Lane lane = lanes.get(part.route);
      Part last = lane == null ? null : lane.unfinished.peekLast();
      if (last != null && last.outcome != null && last.outcome.equals(last.write.givenUp)) {
        return Optional.of(last.write);
      }
    }
    return Optional.empty();
  }

  /** Takes out all of a table's writes, in the order in which they were submitted. */
  List<Write> removeAll(TableRef table) {
    NavigableSet<Write> writes = new TreeSet<>(Write.OLDEST_FIRST);
    for (Lane lane : List.copyOf(lanes.values())) {
      if (lane.route.table().equals(table)) {
        lane.unfinished.forEach(part -> writes.add(part.write));
        lane.abandon();
        lanes.remove(lane.route);
      }
    }
    // A write that was last in its lane may no longer end after those before it.
    for (Waiter waiter : waiters) {
      waiter.writes().addAll(writes.headSet(Collections.max(waiter.writes(), writes.comparator())));
    }
    return List.copyOf(writes);
  }

  /** Opens the latch once every write that is here now has ended. */
  void whenEnded(CountDownLatch latch) {
    List<Write> last = new ArrayList<>();
    lanes.values().forEach(lane -> last.add(lane.unfinished.getLast().write));
    if (last.isEmpty()) {
      latch.countDown();
    } else {
      waiters.add(new Waiter(last, latch));
    }
  }

  void endWrites(Lane answered) {
    endWrites(List.of(answered));
  }

  /** Ends the writes that can end now that these lanes have answers, in them and in others. */
  void endWrites(Collection<Lane> answered) {
    List<Write> ended = new ArrayList<>(2);
    Queue<Lane> changed = new ArrayDeque<>(answered);
    for (Lane lane = changed.poll(); lane != null; lane = changed.poll()) {
      Part first = lane.unfinished.peekFirst();
      if (first != null && canEnd(first.write)) {
        remove(first.write, changed);
        ended.add(first.write);
      }
    }
    report(ended);
  }

  /** Tells the callers of writes that are in no lane, and of those that are given up with them. */
  void report(List<Write> ended) {
    List<Write> followers = inbox.giveUpBehind(ended);
    ended.forEach(this::report);
    followers.forEach(this::report);
  }

  private boolean canEnd(Write write) {
    for (Part part : write.parts) {
      if (write.suspended || part.outcome == null || part.lane().unfinished.getFirst() != part) {
        return false;
      }
    }
    return true;
  }

  private void remove(Write write, Queue<Lane> changed) {
    for (Part part : write.parts) {
      Lane lane = part.lane();
      lane.unfinished.removeFirst();
      if (lane.unfinished.isEmpty()) {
        lanes.remove(part.route);
        if (lane.crowded) {
          crowded.add(part.route);
        }
      } else {
        changed.add(lane);
      }
    }
  }

  private void report(Write write) {
    write.end();
    for (int i = waiters.size() - 1; i >= 0; i--) {
      List<Write> awaited = waiters.get(i).writes();
      if (awaited.removeAll(List.of(write)) && awaited.isEmpty()) {
        waiters.remove(i).ended().countDown();
      }
    }
  }
}
