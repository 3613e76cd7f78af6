package dev.firth.sim.released;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's unfinished writes to one bucket, in order. Each is sent naming the unanswered one
 * before it, so the owner accepts them only in that order. When one must be sent again, so are all
 * that follow it.
 */
final class Lane {
  private static final long LONGEST_PAUSE_MS = 400;

  /** A busy node may take seconds over each trip, so a window must reopen in very few. */
  private static final int WINDOW_GROWTH = 3;

  private static final int OPEN_WINDOW = Integer.MAX_VALUE - WINDOW_GROWTH;

  /** The writes that are out were made within this time, plus a part of the oldest one's wait. */
  private static final long SPAN_MS = 700;

  private static final int WAIT_PER_SPAN = 5;

  /** For how long after a sign of trouble that limit holds: longer than a handoff takes. */
  private static final long PACED_MS = 8_000;

  final Route route;

  /** Every part whose write has not ended. */
  final Deque<Part> unfinished = new ArrayDeque<>(2);

  /** The parts from the first unanswered one on; first those that are out, then the others. */
  private final Deque<Part> sent = new ArrayDeque<>(2);

  private final Deque<Part> waiting = new ArrayDeque<>(2);

  /** The line that it is in or has just left, and whether it must still wait there. */
  Lines.@Nullable Line line;

  boolean held;

  private int window = OPEN_WINDOW;

  /** The owner for which the window was narrowed. It says nothing about that one's heir. */
  private @Nullable Node narrowedFor;

  private int refusals;
  private long resumeAtMs;
  private boolean rewound;
  private long pacedUntilMs;

  Lane(Route route) {
    this.route = route;
  }

  void add(Part part) {
    unfinished.add(part);
    waiting.add(part);
  }

  boolean wantsToSend(long nowMs) {
    boolean hasRoom = sent.size() < window || route.owner() != narrowedFor;
    return !waiting.isEmpty() && !held && nowMs >= resumeAtMs && hasRoom && nextIsInSpan(nowMs);
  }

  /**
   * After a stall, every client has seconds of writes to send, and an owner can hold only part of
   * them. If each has the same stretch of time out, the owner gets them about oldest first,
   * whatever their rates. The stretch grows with the wait, so the last catch up, and a long trip is
   * no limit.
   */
  private boolean nextIsInSpan(long nowMs) {
    if (sent.isEmpty() || !isPaced(nowMs)) {
      return true;
    }
    long firstMs = sent.getFirst().write.submittedAtMs;
    return waiting.getFirst().write.submittedAtMs - firstMs
        <= SPAN_MS + (nowMs - firstMs) / WAIT_PER_SPAN;
  }

  /** On a path that is only long, holding writes back would multiply their wait for nothing. */
  private boolean isPaced(long nowMs) {
    Connection connection = sent.getFirst().connection;
    return nowMs < pacedUntilMs
        || (connection != null && connection.wasBusySince(nowMs - PACED_MS));
  }

  void send(long nowMs, BiConsumer<Part, Share> out) {
    pacedUntilMs = rewound ? nowMs + PACED_MS : pacedUntilMs;
    rewound = false;
    while (wantsToSend(nowMs)) {
      Part after = lastUnanswered();
      // A node that takes no tickets goes by write IDs, and that it has a repeat does not show
      // that it has the writes sent before the repeat.
      if (after != null && after.write.repeat && after != sent.peekFirst()) {
        return;
      }
      Part part = waiting.remove();
      sent.add(part);
      out.accept(part, part.share(after));
    }
  }

  /** Gives a part that is out its last answer. */
  void settle(Part part, Answer outcome) {
    part.outcome = outcome;
    while (!sent.isEmpty() && sent.getFirst().outcome != null) {
      sent.removeFirst();
    }
    refusals = 0;
    window = Math.min(window + WINDOW_GROWTH, OPEN_WINDOW);
  }

  /** Takes a refusal that may be retried, and tells whether the lane should wait in line. */
  boolean retry(Part part, ErrorCode code, long nowMs) {
    int out = sent.size();
    rewindTo(part);
    refusals++;
    if (code == ErrorCode.OVERLOADED) {
      // Starting again from one would put this lane several trips behind those not refused.
      window = Math.max(Math.max(1, out / 2), sent.size());
      narrowedFor = route.owner();
    }
    if (code != ErrorCode.OUT_OF_ORDER || refusals > 1) {
      resumeAtMs = nowMs + Backoff.delayMs(refusals, LONGEST_PAUSE_MS);
    }
    // One refusal may have hit a quiet table, which should not wait behind the flood.
    return code == ErrorCode.OVERLOADED && refusals > 1;
  }

  /** Takes back everything from the first part that is out on a lost connection. */
  void lost(Connection connection) {
    sent.stream()
        .filter(part -> part.outcome == null && part.connection == connection)
        .findFirst()
        .ifPresent(this::rewindTo);
  }

  /** Takes back everything, if the oldest part that is out went by another connection. */
  void moveTo(Connection connection) {
    if (!sent.isEmpty() && sent.getFirst().connection != connection) {
      rewindTo(sent.getFirst());
    }
  }

  /** Ends every unanswered part, so that none is written after a gap. */
  void refuseAll(Answer.Refusal refusal) {
    for (Part part : unfinished) {
      if (part.outcome == null) {
        part.abandon();
        part.outcome = refusal;
      }
    }
    sent.clear();
    waiting.clear();
  }

  /** The oldest part that has no last answer. */
  @Nullable Part oldest() {
    return sent.isEmpty() ? waiting.peekFirst() : sent.getFirst();
  }

  private void rewindTo(Part first) {
    rewound = true;
    Part part;
    do {
      part = sent.removeLast();
      if (part.outcome == null) {
        part.abandon();
        waiting.addFirst(part);
      }
    } while (part != first);
  }

  private @Nullable Part lastUnanswered() {
    for (Iterator<Part> parts = sent.descendingIterator(); parts.hasNext(); ) {
      Part part = parts.next();
      if (part.outcome == null) {
        return part;
      }
    }
    return null;
  }
}
