package dev.firth.cluster.ingest;

import static java.util.Comparator.comparingLong;

import dev.firth.cluster.Context;
import dev.firth.wire.Answer;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Shares that have come while their table takes none. Receiving one is most of its cost, and a
 * refusal also wastes all that its sender has sent behind it, so they wait a little first.
 *
 * <p>They go in by when their write first came, which is remembered after a refusal. So a sender
 * that is turned away comes back ahead of all who came since. Nothing is decided here: to the order
 * of a stream, this wait is like any delay in the network.
 */
final class WaitingRoom {
  /** About as long as a node stays behind before its log has room again. */
  private static final long LONGEST_WAIT_MS = 2_000;

  private static final long ROUND_MS = 20;
  private static final int SHARES_PER_ROUND = 4_000;

  /** Longer than any client pauses between its tries. */
  private static final long REMEMBER_MS = 10_000;

  /** What a share weighs beyond its rows, so that many tiny ones also fill the room. */
  private static final int SHARE_BYTES = 2 << 10;

  private record Name(TableRef table, int bucket, String id) {
    Name(Share share, String id) {
      this(share.table(), share.bucket(), id);
    }
  }

  /** When a share first came, as a count of arrivals, and how many copies of it wait now. */
  private static final class Seniority {
    long rank;
    int waiting;

    Seniority(long rank) {
      this.rank = rank;
    }
  }

  private final class Waiter {
    static final Comparator<Waiter> IN_TURN =
        Comparator.<Waiter>comparingLong(w -> w.rank).thenComparingLong(w -> w.arrival);

    final long arrival = arrivals++;
    final long sinceMs = context.loop().nowMs();
    final OwnedBucket bucket;
    final Consumer<Answer> callback;
    final Seniority seniority;
    final long rank;
    final long weight;
    Share share;

    Waiter(OwnedBucket bucket, Share share, Consumer<Answer> callback) {
      this.bucket = bucket;
      this.share = share;
      this.callback = callback;
      seniority = note(share);
      rank = seniority.rank;
      weight = SHARE_BYTES + (long) share.rows().remaining();
    }
  }

  /** One table's waiters. It exists only while it has some. */
  private static final class Line {
    final TreeSet<Waiter> waiters = new TreeSet<>(Waiter.IN_TURN);
    long bytes;
  }

  private final Context context;
  private final long limitBytes;
  private final Map<OwnedTable, Line> lines = new LinkedHashMap<>();
  private final SequencedSet<Waiter> byArrival = new LinkedHashSet<>();
  private final SequencedMap<Name, Seniority> remembered = new LinkedHashMap<>();
  private long arrivals;
  private long bytes;
  private long usedAtMs;
  private boolean open;

  WaitingRoom(Context context) {
    this.context = context;
    limitBytes = context.bufferBytes() / 4;
  }

  long longestWaitMs() {
    return byArrival.isEmpty() ? 0 : context.loop().nowMs() - byArrival.getFirst().sinceMs;
  }

  boolean hasLine(OwnedTable table) {
    return !lines.isEmpty() && lines.containsKey(table);
  }

  /**
   * Whether the share that this one follows is waiting. If not, this one will be refused, and has
   * its seniority from now.
   */
  boolean holdsPrevious(Share share) {
    String after = share.place().after();
    Seniority previous = after == null ? null : remembered.get(new Name(share, after));
    if (previous != null) {
      note(share);
    }
    return previous != null && previous.waiting > 0;
  }

  /** Gives the share back to its bucket in its turn, or has the bucket turn it away. */
  void add(OwnedBucket bucket, Share share, Consumer<Answer> callback) {
    Waiter waiter = new Waiter(bucket, share, callback);
    Line line = lines.computeIfAbsent(bucket.table(), _ -> new Line());
    line.waiters.add(waiter);
    line.bytes += waiter.weight;
    bytes += waiter.weight;
    byArrival.add(waiter);
    waiter.seniority.waiting++;
    usedAtMs = waiter.sinceMs;
    if (!open) {
      open = true;
      context.loop().schedule(ROUND_MS, this::round);
    }
    while (bytes > limitBytes) {
      turnAway(Collections.max(lines.values(), comparingLong(l -> l.bytes)).waiters.last());
    }
    if (byArrival.contains(waiter)) {
      waiter.share = share.detached();
    }
  }

  private Seniority note(Share share) {
    Seniority own =
        remembered.computeIfAbsent(new Name(share, share.id()), _ -> new Seniority(arrivals++));
    if (share.place().after() instanceof String after
        && remembered.get(new Name(share, after)) instanceof Seniority previous) {
      own.rank = Math.max(own.rank, previous.rank);
    }
    if (remembered.size() > 2 * limitBytes / SHARE_BYTES) {
      remembered.pollFirstEntry();
    }
    return own;
  }

  private void round() {
    long nowMs = context.loop().nowMs();
    open = !byArrival.isEmpty() || nowMs - usedAtMs < REMEMBER_MS;
    if (!open) {
      remembered.clear();
      return;
    }
    context.loop().schedule(ROUND_MS, this::round);
    letIn();
    while (longestWaitMs() >= LONGEST_WAIT_MS) {
      turnAway(byArrival.getFirst());
    }
  }

  private void letIn() {
    Queue<Waiter> firsts = new PriorityQueue<>(Waiter.IN_TURN);
    lines.values().forEach(line -> firsts.add(line.waiters.first()));
    for (int left = SHARES_PER_ROUND; left > 0 && !firsts.isEmpty(); left--) {
      Waiter next = firsts.remove();
      OwnedTable table = next.bucket.table();
      if (next.bucket.accepting() && table.objection() != null) {
        continue;
      }
      // An answer can bring other shares in, and those may have pushed this one out.
      if (remove(next)) {
        next.bucket.acceptInTurn(next.share, next.callback);
      }
      if (lines.get(table) instanceof Line line) {
        firsts.add(line.waiters.first());
      }
    }
  }

  private void turnAway(Waiter waiter) {
    remove(waiter);
    waiter.bucket.turnAway(waiter.share, waiter.callback);
  }

  private boolean remove(Waiter waiter) {
    if (!(byArrival.remove(waiter) && lines.get(waiter.bucket.table()) instanceof Line line)) {
      return false;
    }
    line.waiters.remove(waiter);
    line.bytes -= waiter.weight;
    bytes -= waiter.weight;
    waiter.seniority.waiting--;
    if (line.waiters.isEmpty()) {
      lines.remove(waiter.bucket.table());
    }
    return true;
  }
}
