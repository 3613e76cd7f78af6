package dev.firth.sim.released;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unanswered parts, and the judgement of whether its node still serves them.
 *
 * <p>A paused node says nothing. One that is cut off from the store may still relay other owners'
 * acks, so a part sent to its owner is reassured only by that node's own. A part that is being
 * forwarded may be waiting out a handoff elsewhere, and any sign of life will do.
 */
final class Connection implements FrameSocket.Listener {
  /** A sound node holds a share for no longer than this, however long a handoff takes. */
  private static final long STUCK_MS = 6_000;

  /**
   * Silence that a handoff explains. Leaving sooner would put a copy of every waiting share on
   * another node, and the new owner would get them all.
   */
  private static final long HANDOFF_MS = 4_500;

  private static final long AT_ONCE_MS = 1_500;

  /** Hears of what happens on a connection. */
  interface Events {
    void answered(Connection connection, Part part, Answer answer);

    void failed(Connection connection, FirthException cause);
  }

  final Node node;

  /** Until when it stays open however little it carries. */
  long keepUntilMs;

  private final Events events;
  private final FrameSocket socket;
  private final Map<Integer, Part> unanswered = new LinkedHashMap<>(4);
  private final Queue<FrameSocket.Tagged> unsent = new ArrayDeque<>(2);
  private int lastTag;
  private boolean everOpened;
  private long progressAtMs = Node.nowMs();
  private boolean overdueAsOwner;
  private long servedAtMs;
  private long busyAtMs = Long.MIN_VALUE;
  private long servedAsOwnerAtMs;

  Connection(Node node, Events events, Function<FrameSocket.Listener, FrameSocket> dialer) {
    this.node = node;
    this.events = events;
    socket = dialer.apply(this);
  }

  boolean isOpen() {
    return socket.isOpen();
  }

  boolean everOpened() {
    return everOpened;
  }

  /** Whether the last delay was the node's own, and not perhaps that of an owner behind it. */
  boolean isToBlame() {
    return !everOpened || overdueAsOwner;
  }

  /**
   * Whether this part's {@code unavailable} shows a node that takes no writes at all. One that does
   * would have held the part for seconds. A node that has served this connection gets the usual
   * patience, so that a moment's trouble does not send all its clients elsewhere.
   */
  boolean turnsAway(Part part, long nowMs) {
    overdueAsOwner = part.direct;
    return servedAtMs == 0 && nowMs - part.waitingSinceMs < AT_ONCE_MS;
  }

  boolean wasBusySince(long sinceMs) {
    return busyAtMs >= sinceMs;
  }

  boolean isIdle() {
    return unanswered.isEmpty();
  }

  void send(Part part, Share share, long nowMs) {
    if (part.connection != this) {
      part.waitingSinceMs = nowMs;
    }
    lastTag = Frames.nextTag(lastTag);
    part.connection = this;
    part.tag = lastTag;
    Node owner = part.route.owner();
    part.direct = owner == node;
    // An owner whose answers all come too late must not be asked afresh for ever.
    part.patienceMs =
        owner != null && !part.direct && owner.isShunned()
            ? HANDOFF_MS
            : Math.min(part.waitingSinceMs - part.write.submittedAtMs, HANDOFF_MS);
    unanswered.put(lastTag, part);
    unsent.add(new FrameSocket.Tagged(lastTag, share));
    socket.flushSoon();
  }

  void forget(int tag) {
    unanswered.remove(tag);
  }

  void close() {
    socket.close();
  }

  /** Whether the node has failed to connect, or to serve some part, for longer than this. */
  boolean isOverdue(long nowMs, long patienceMs) {
    if (!seemsOverdue(nowMs, patienceMs)) {
      return false;
    }
    // It may be this process that was paused or busy, with the answers waiting in the socket.
    socket.poll();
    return seemsOverdue(nowMs, patienceMs);
  }

  boolean isOverdue(Part part, long nowMs, long patienceMs) {
    long waitedMs = nowMs - Math.max(part.waitingSinceMs, progressAtMs);
    long silentMs = nowMs - (part.direct ? servedAsOwnerAtMs : servedAtMs);
    overdueAsOwner = part.direct;
    long allowedMs = Math.max(patienceMs, part.patienceMs);
    return Math.min(waitedMs, silentMs) > allowedMs || waitedMs > STUCK_MS + patienceMs;
  }

  private boolean seemsOverdue(long nowMs, long patienceMs) {
    if (!everOpened) {
      // A connection that is opened on the side holds nothing up, and dialling again costs more.
      return nowMs - progressAtMs > patienceMs + (isIdle() ? STUCK_MS : 0);
    }
    for (Part part : unanswered.values()) {
      if (nowMs - part.waitingSinceMs <= patienceMs) {
        return false;
      } else if (isOverdue(part, nowMs, patienceMs)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void opened() {
    everOpened = true;
    progressed();
  }

  @Override
  public FrameSocket.@Nullable Tagged nextShare() {
    FrameSocket.Tagged next = unsent.poll();
    while (next != null && !unanswered.containsKey(next.tag())) {
      next = unsent.poll();
    }
    return next;
  }

  @Override
  public void progressed() {
    progressAtMs = Node.nowMs();
  }

  @Override
  public void answered(int tag, Answer answer) {
    if (answer instanceof Answer.Ack ack) {
      servedAtMs = Node.nowMs();
      if (ack.owner().equals(node.url())) {
        servedAsOwnerAtMs = servedAtMs;
        node.served(servedAtMs);
      }
    } else if (((Answer.Refusal) answer).code() == ErrorCode.OVERLOADED) {
      // A full node is alive, and the way round it leads back to it.
      progressed();
      busyAtMs = progressAtMs;
    }
    Part part = unanswered.remove(tag);
    if (part != null) {
      events.answered(this, part, answer);
    }
  }

  @Override
  public void failed(FirthException cause) {
    events.failed(this, cause);
  }
}
