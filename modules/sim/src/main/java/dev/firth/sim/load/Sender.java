package dev.firth.sim.load;

import dev.firth.wire.Place;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One client's order among its writes to a table, as the Java client keeps it. A write of one
 * bucket goes in that bucket's lane. One of several waits until those lanes are empty, and all that
 * follow it go in its lane for as long as that is in use.
 */
final class Sender {
  /** One sending of a message, through all its tries. */
  record Sending(Message message, long number, long ticket) {}

  private record Key(Stream stream, int bucket) {}

  private final List<Stream> streams = new ArrayList<>();
  private final Map<Key, Lane> lanes = new LinkedHashMap<>();
  private final ArrayDeque<Sending> backlog = new ArrayDeque<>();
  private @Nullable Lane spread;
  private int buckets;
  private long count;

  Sender(Stream first, int buckets) {
    streams.add(first);
    this.buckets = buckets;
  }

  /** Takes a stream over, with its unanswered writes. */
  void adopt(Stream stream) {
    Sender former = stream.sender;
    if (former != this) {
      if (former.spread != null || !former.backlog.isEmpty()) {
        throw new IllegalArgumentException("The stream belongs to another client");
      }
      former.streams.forEach(each -> each.sender = this);
      streams.addAll(former.streams);
      lanes.putAll(former.lanes);
      count = Math.max(count, former.count);
    }
  }

  void submit(Message message) {
    message.streams().forEach(stream -> stream.unanswered++);
    long ticket = Place.newTicket(message.streams().getFirst().world.random());
    backlog.add(new Sending(message, count++, ticket));
    pump();
  }

  /** Sends all that is unanswered again, in order, if the table has more buckets. */
  void learn(int count) {
    if (count <= buckets) {
      return;
    }
    buckets = count;
    List<Sending> unanswered = new ArrayList<>();
    lanes.values().forEach(lane -> unanswered.addAll(lane.abandon()));
    lanes.clear();
    unanswered.sort(Comparator.comparingLong(Sending::number));
    unanswered.reversed().forEach(backlog::addFirst);
    pump();
  }

  int buckets() {
    return buckets;
  }

  void redirect(Stream stream, String node) {
    lanes.values().stream().filter(lane -> lane.stream == stream).forEach(lane -> lane.node = node);
  }

  void pump() {
    while (backlog.peek() instanceof Sending next) {
      Stream first = next.message().streams().getFirst();
      List<Integer> touched = next.message().bucketsUnder(buckets);
      if (touched.size() == 1 && (spread == null || spread.isEmpty())) {
        int bucket = touched.getFirst();

        lanes
            .computeIfAbsent(new Key(first, bucket), _ -> new Lane(first, bucket, false))
            .add(backlog.remove());
      } else if (lanes.values().stream().allMatch(Lane::isEmpty)) {
        spread = spread == null ? new Lane(first, first.bucket(), true) : spread;
        spread.add(backlog.remove());
      } else {
        return;
      }
    }
  }
}
