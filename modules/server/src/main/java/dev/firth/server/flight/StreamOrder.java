package dev.firth.server.flight;

import dev.firth.rows.BucketRows;
import dev.firth.server.ingest.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream's writes in order. Each bucket has a chain of its unacknowledged IDs, in the
 * order first sent, and each share names the one before it. An ID that must be sent again keeps its
 * place, and blocks those behind it until then.
 */
final class StreamOrder {
  private static final class Link {
    final String id;
    final long ticket = Place.newTicket(ThreadLocalRandom.current());
    @Nullable Link previous;
    @Nullable Link next;
    boolean chained = true;

    /** Whether the sender must send this one again, and has not yet. */
    boolean refused;

    Link(String id) {
      this.id = id;
    }

    Place place() {
      if (previous != null) {
        return new Place(ticket, previous.id, previous.ticket);
      }
      return chained ? Place.first(ticket) : Place.ALONE;
    }
  }

  /**
   * Each unsettled write's links, by bucket. An acknowledged share stays here, out of its chain, so
   * that its repeat does not queue behind writes that are themselves waiting for this write.
   */
  private final Map<String, Map<Integer, Link>> unsettled = new HashMap<>();

  private final Map<Integer, Link> lastByBucket = new HashMap<>();
  private int links;

  /** The shares to submit. Throws {@link ErrorCode#OUT_OF_ORDER} if the write is blocked. */
  List<Share> send(Write write) {
    Map<Integer, Link> own = unsettled.computeIfAbsent(write.id(), _ -> HashMap.newHashMap(1));
    List<Share> shares = new ArrayList<>(write.parts().size());
    String blocker = null;
    for (BucketRows part : write.parts()) {
      Link link = own.computeIfAbsent(part.bucket(), b -> append(b, write.id()));
      shares.add(write.share(part, link.place()));
      Link previous = link.previous;
      blocker = previous != null && previous.refused ? previous.id : blocker;
    }
    for (Link link : own.values()) {
      link.refused = blocker != null;
    }
    if (blocker != null) {
      throw new FirthException(
          ErrorCode.OUT_OF_ORDER,
          "The earlier write '" + blocker + "' was refused. Send refused writes again, in order");
    }
    return shares;
  }

  /** Takes the answers to one send's shares, which went to these buckets. */
  void answered(String id, List<Integer> buckets, List<Answer> answers, boolean sendAgain) {
    Map<Integer, Link> own = unsettled.get(id);
    if (own == null) {
      return;
    }
    if (!sendAgain) {
      unsettled.remove(id);
      links -= own.size();
      own.forEach(this::unchain);
      return;
    }
    for (int i = 0; i < buckets.size(); i++) {
      Link link = own.get(buckets.get(i));
      if (link != null && answers.get(i) instanceof Answer.Ack) {
        unchain(buckets.get(i), link);
      } else if (link != null) {
        link.refused = true;
      }
    }
  }

  /** How many shares it remembers. */
  int size() {
    return links;
  }

  private Link append(int bucket, String id) {
    links++;
    Link link = new Link(id);
    link.previous = lastByBucket.put(bucket, link);
    if (link.previous != null) {
      link.previous.next = link;
    }
    return link;
  }

  private void unchain(int bucket, Link link) {
    if (!link.chained) {
      return;
    }
    if (link.previous != null) {
      link.previous.next = link.next;
    }
    if (link.next != null) {
      link.next.previous = link.previous;
    } else if (link.previous != null) {
      lastByBucket.put(bucket, link.previous);
    } else {
      lastByBucket.remove(bucket);
    }
    link.chained = false;
    link.previous = null;
    link.next = null;
  }
}
