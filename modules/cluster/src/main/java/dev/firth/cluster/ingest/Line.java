package dev.firth.cluster.ingest;

import static java.util.Comparator.comparingLong;

import dev.firth.cluster.FlowLimits;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shares, or the asks, that wait for room in one bucket, oldest first. But writes that have
 * missed the promised time already leave a part of the room to those that can still keep it, so
 * that one sender's backlog does not make every other late too.
 */
final class Line {
  /** What waits, and has been waiting here since {@code arrivedMs}. */
  static final class Waiter {
    /** What any waiter takes of the heap, apart from rows. */
    private static final int OVERHEAD_BYTES = 1 << 10;

    final Line line;
    final long number;
    final long arrivedMs;
    final long madeMs;
    final long memoryBytes;
    final Consumer<Answer> callback;
    final @Nullable Ask ask;
    @Nullable Share share;

    Waiter(
        Line line,
        long number,
        long nowMs,
        @Nullable Share share,
        @Nullable Ask ask,
        Consumer<Answer> callback) {
      this.line = line;
      this.number = number;
      this.arrivedMs = nowMs;
      this.madeMs = ask == null ? nowMs : nowMs - ask.waitedMs();
      this.memoryBytes = OVERHEAD_BYTES + (share == null ? 0L : share.rows().remaining());
      this.share = share;
      this.ask = ask;
      this.callback = callback;
    }

    boolean isLate(long nowMs) {
      return nowMs - madeMs > Timeouts.HANDOFF_MS;
    }

    /**
     * How long it may wait. A share that is turned away must be received again, so it stays for all
     * of the promised time. An ask stays as long as its writes are old, so that the longer a
     * backlog lasts, the less often its senders repeat themselves.
     */
    long patienceMs() {
      return ask == null ? Timeouts.HANDOFF_MS : Math.min(ask.waitedMs(), Timeouts.HANDOFF_MS);
    }
  }

  /** Late writes get this many times the room of the others, while both wait. */
  private static final int LATE_WEIGHT = 3;

  final OwnedBucket bucket;
  final TreeSet<Waiter> waiters =
      new TreeSet<>(comparingLong((Waiter w) -> w.madeMs).thenComparingLong(w -> w.number));
  long memoryBytes;
  long formedMs;

  /** The age of the writes that were last given room. A share does not tell its own. */
  long servedWaitMs;

  /** The cost for which writes that are still in time may go ahead of late ones. */
  private long credit;

  Line(OwnedBucket bucket) {
    this.bucket = bucket;
  }

  /** Whose turn it is. The line must not be empty. */
  Waiter next(long nowMs) {
    return credit > 0 && oldestInTime(nowMs) instanceof Waiter waiter ? waiter : waiters.first();
  }

  /** Notes what a waiter that has just left was given. */
  void charge(Waiter served, long cost, long nowMs) {
    servedWaitMs = nowMs - served.madeMs;
    if (served.isLate(nowMs)) {
      credit += credit < 0 || oldestInTime(nowMs) != null ? cost / LATE_WEIGHT : 0;
    } else if (!isEmpty() && waiters.first().isLate(nowMs)) {
      credit -= cost;
    }
  }

  private @Nullable Waiter oldestInTime(long nowMs) {
    return waiters.ceiling(new Waiter(this, -1, nowMs - Timeouts.HANDOFF_MS, null, null, _ -> {}));
  }

  /** Whether it has not been empty for a while. Every ask stands in line for a moment. */
  boolean crowded(long nowMs) {
    return !isEmpty() && nowMs - formedMs > FlowLimits.TURN_MS;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }
}
