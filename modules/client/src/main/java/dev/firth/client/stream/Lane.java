package dev.firth.client.stream;

import static java.util.Objects.requireNonNull;

import dev.firth.client.route.Node;
import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Timeouts;
import dev.firth.wire.UnaskedWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client's unfinished writes to one bucket, in order. Each is sent naming the unanswered one
 * before it, so the owner accepts them only in that order. When one must be sent again, so are all
 * that follow it.
 *
 * <p>A fresh write to a calm bucket is simply sent. Otherwise the lane has one small batch out at a
 * time, so the owner's acks set its pace at no cost. For more than that it first sends an {@link
 * Ask}, and then only as much as the owner grants. So a backlog waits here, and not at a node.
 *
 * <p>An owner keeps a share only for a few seconds without its siblings. So lanes that have writes
 * in common go in step, and a backlog leaves in about the order of its writes.
 */
final class Lane {
  /** So much may lie between a write's parts. It takes two seconds at 32 kB/s. */
  private static final long LEAD_COST = 64 << 10;

  final Route route;

  /** Every part whose write has not ended. */
  final Deque<Part> unfinished = new ArrayDeque<>(2);

  /** Whether the owner's last word was that others wait for room. */
  boolean crowded;

  @Nullable String lastRefusal;

  /** The parts from the first unanswered one on; first those that are out, then the others. */
  private final Deque<Part> sent = new ArrayDeque<>(2);

  private final Deque<Part> waiting = new ArrayDeque<>(2);
  private final UnaskedWindow window = new UnaskedWindow();
  private long waitingBytes;
  private long addedCost;
  private @Nullable Attempt ask;
  private long grantedBytes;
  private long grantedAtMs;
  private boolean rewound;
  private int refusals;
  private long resumeAtMs;

  Lane(Route route) {
    this.route = route;
  }

  void add(Part part) {
    unfinished.add(part);
    part.position = addedCost;
    addedCost += part.cost();
    // A part that is added again after a doubling may have its answer, and only keeps its place.
    if (part.outcome == null) {
      waiting.add(part);
      part.queued();
      waitingBytes += part.bytes();
    }
  }

  /** Takes everything back, and leaves the lane empty. */
  void abandon() {
    for (Part part : sent) {
      part.inDoubt |= part.connection != null;
      part.abandon();
    }
    withdrawAsk();
    List.of(unfinished, sent, waiting).forEach(Deque::clear);
  }

  boolean wantsToSend(long nowMs) {
    return !waiting.isEmpty()
        && ask == null
        && nowMs >= resumeAtMs
        && !waiting.getFirst().write.heldBack
        && !waiting.getFirst().mustWait();
  }

  /** Whether it has a grant that is new enough to be held for a better connection. */
  boolean hasFreshGrant(long nowMs) {
    return grantedBytes > 0 && nowMs - grantedAtMs < Timeouts.REASSURE_MS / 2;
  }

  /**
   * Sends what has been granted or needs no grant, and asks for room for the rest. Tells whether
   * any part was sent.
   */
  boolean send(Connection connection, long nowMs) {
    int before = waiting.size();
    while (!waiting.isEmpty() && waiting.getFirst().bytes() <= grantedBytes && grantedBytes > 0) {
      if (isAhead()) {
        // The rest of the grant is kept for when the other lanes have caught up.
        return waiting.size() < before;
      }
      grantedBytes -= waiting.getFirst().bytes();
      sendNext(connection, true);
    }
    grantedBytes = 0;
    boolean asBatch = sent.isEmpty() && refusals == 0 && !worthAsking();
    while (!waiting.isEmpty() && (asBatch || maySendUnasked(nowMs)) && !isAhead()) {
      sendNext(connection, false);
    }
    if (waiting.isEmpty()) {
      rewound = false;
    } else if (sent.isEmpty() || worthAsking() || waiting.getFirst().write.siblings().any()) {
      // Other lanes' batches wait for this part, so it must not wait for this lane's.
      askForRoom(connection, nowMs);
    }
    return waiting.size() < before;
  }

  /** Whether it has a grant that it could not use, as it was ahead of other lanes. */
  boolean holdsGrant() {
    return grantedBytes > 0;
  }

  /**
   * Whether the siblings of its next part would follow only after much else. The oldest write that
   * waits is first in all its lanes, so lanes never wait for each other in a circle.
   */
  private boolean isAhead() {
    if (waiting.getFirst().write.heldBack) {
      return true;
    }
    long between = 0;
    for (Part sibling : waiting.getFirst().write.parts) {
      Part next = sibling.lane().waiting.peekFirst();
      if (sibling.outcome == null && next != null) {
        between += Math.max(0, sibling.position - next.position);
      }
    }
    return between > LEAD_COST;
  }

  private boolean worthAsking() {
    return UnaskedWindow.costOf(waitingBytes, waiting.size()) > Ask.LEAST_COST;
  }

  private boolean maySendUnasked(long nowMs) {
    Node owner = route.owner();
    return !crowded
        && !rewound
        && (owner == null || !owner.isLost())
        && nowMs - requireNonNull(oldest()).write.submittedAtMs < Timeouts.OVERDUE_MS
        && window.fits(waiting.getFirst().cost());
  }

  private void sendNext(Connection connection, boolean granted) {
    Part after = lastUnanswered();
    Part part = waiting.remove();
    sent.add(part);
    waitingBytes -= part.bytes();
    window.sent(part.cost());
    connection.send(part, part.share(after, granted));
  }

  private void askForRoom(Connection connection, long nowMs) {
    Part first = waiting.getFirst();
    // While refusals go on, a grant is no promise, so only one write is risked on each.
    boolean probing = refusals > 1;
    ask =
        new Attempt() {
          @Override
          Lane lane() {
            return Lane.this;
          }
        };
    connection.send(
        ask,
        new Ask(
            route.table(),
            route.bucket(),
            probing ? 1 : waiting.size(),
            probing ? first.bytes() : waitingBytes,
            first.bytes(),
            nowMs - first.write.submittedAtMs));
  }

  void granted(long bytes, long nowMs) {
    ask = null;
    grantedBytes = bytes;
    grantedAtMs = nowMs;
    crowded |= bytes == 0;
  }

  void acknowledged(Part part, Answer.Ack ack) {
    crowded = ack.crowded();
    part.write.begun = true;
    part.write.logged |= !ack.duplicate();
    settle(part, ack);
  }

  /**
   * Takes a refusal that is not retried. That of an ask holds for all that it was made for. Returns
   * the parts that it has ended.
   */
  List<Part> refused(Attempt attempt, Answer.Refusal refusal) {
    if (attempt instanceof Part part) {
      settle(part, refusal);
      return List.of(part);
    }
    withdrawAsk();
    return waiting.isEmpty() ? List.of() : refuseFrom(waiting.getFirst(), refusal);
  }

  /** Ends a part whose write has been refused elsewhere. Those behind it are sent without it. */
  void withdraw(Part part, Answer.Refusal refusal) {
    if (sent.contains(part)) {
      boolean inDoubt = part.inDoubt;
      rewindTo(part);
      // The try that was out cannot be logged without its siblings.
      part.inDoubt = inDoubt;
    }
    withdrawAsk();
    waiting.remove(part);
    waitingBytes -= part.bytes();
    part.outcome = refusal;
  }

  /** Takes a refusal that may be retried. After the first in a row, it pauses before it asks. */
  void retry(Attempt attempt, Answer.Refusal refusal, long nowMs, RandomGenerator random) {
    if (attempt instanceof Part part) {
      part.inDoubt |=
          refusal.code() != ErrorCode.UNAUTHENTICATED && refusal.code() != ErrorCode.STALE_REVISION;
      part.held =
          !part.comparison
              && (refusal.code() == ErrorCode.SIBLING_PARTED
                  || (refusal.code() == ErrorCode.OVERLOADED && part.write.isComparing()));
      rewindTo(part);
    } else {
      ask = null;
    }
    lastRefusal = refusal.message();
    crowded |= refusal.code() == ErrorCode.OVERLOADED;
    if (refusals++ > 0) {
      resumeAtMs = nowMs + Timeouts.backoffMs(refusals - 1, Timeouts.OVERDUE_MS, random);
    }
  }

  /** Takes back its ask, and everything from its first part, that is out on a lost connection. */
  void lost(Connection connection) {
    sent.stream()
        .filter(part -> part.outcome == null && part.connection == connection)
        .findFirst()
        .ifPresent(this::rewindTo);
    if (ask != null && ask.connection == connection) {
      withdrawAsk();
    }
  }

  /**
   * Ends an unanswered part and all those behind it, so that none is written after a gap. Returns
   * them.
   */
  private List<Part> refuseFrom(Part first, Answer.Refusal refusal) {
    if (sent.contains(first)) {
      rewindTo(first);
    }
    withdrawAsk();
    List<Part> ended = new ArrayList<>();
    while (first.outcome == null) {
      Part part = waiting.removeLast();
      waitingBytes -= part.bytes();
      part.outcome = refusal;
      ended.add(part);
    }
    return ended;
  }

  /**
   * Gives up its writes in all their lanes, and with them those that follow in any. Returns the
   * lanes in which writes may now end.
   */
  Set<Lane> giveUp(Answer.Refusal refusal) {
    Set<Lane> changed = new LinkedHashSet<>(List.of(this));
    Set<Write> ended = new HashSet<>();
    Queue<Part> doomed = new ArrayDeque<>();
    for (Part part = oldest(); part != null; part = doomed.poll()) {
      if (part.outcome == null) {
        changed.add(part.lane());
        for (Part behind : part.lane().refuseFrom(part, refusal)) {
          behind.write.givenUp = refusal;
          if (ended.add(behind.write)) {
            doomed.addAll(behind.write.parts);
          }
        }
      }
    }
    for (Part part : unfinished) {
      if (part.write.suspended) {
        part.write.resume(List.of());
        part.write.parts.forEach(own -> changed.add(own.lane()));
      }
    }
    return changed;
  }

  /** The oldest part that has no last answer. */
  @Nullable Part oldest() {
    return sent.isEmpty() ? waiting.peekFirst() : sent.getFirst();
  }

  private void settle(Part part, Answer outcome) {
    part.outcome = outcome;
    window.ended(part.cost(), !crowded);
    while (!sent.isEmpty() && sent.getFirst().outcome != null) {
      sent.removeFirst();
    }
    refusals = 0;
    lastRefusal = null;
  }

  private void rewindTo(Part first) {
    rewound = true;
    withdrawAsk();
    Part part;
    do {
      part = sent.removeLast();
      if (part.outcome == null) {
        part.inDoubt |= part.connection != null;
        part.abandon();
        waiting.addFirst(part);
        part.queued();
        window.ended(part.cost(), false);
        waitingBytes += part.bytes();
      }
    } while (part != first);
  }

  private void withdrawAsk() {
    if (ask != null) {
      ask.abandon();
      ask = null;
    }
    grantedBytes = 0;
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
