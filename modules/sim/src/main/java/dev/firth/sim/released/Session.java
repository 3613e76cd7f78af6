package dev.firth.sim.released;

import static java.util.Objects.requireNonNullElse;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries one client's writes to their owners, through refusals and failures. Its public methods
 * may be called from any thread; everything else happens on one I/O thread.
 */
public final class Session {
  /** Below the time in which a takeover ends, so that the write is waiting at its new owner. */
  private static final long PATIENCE_MS = 1_750;

  /** What slow answers alone can raise it to. Timeouts in a row raise it further. */
  private static final long SLOW_PATIENCE_MS = 4_000;

  private static final long MOST_PATIENCE_MS = 30_000;

  private final IoThread thread;
  private final Nodes nodes;
  private final long giveUpAfterMs;
  private final Connections connections;
  private final Lanes lanes = new Lanes();
  private final Lines lines = new Lines(lane -> pump(lane, Node.nowMs()));
  private final Runnable ticker = this::tick;

  /** Grows while nodes are slow, so that resending does not add to the load that slows them. */
  private long patienceMs = PATIENCE_MS;

  private long dialPatienceMs = PATIENCE_MS;

  /** With a connection. A refusal is kept with its part, as it says nothing of other buckets. */
  private String lastTrouble = "no answer";

  public Session(
      Network network, Nodes nodes, Supplier<@Nullable String> token, long giveUpAfterMs) {
    thread = network.nextThread();
    this.nodes = nodes;
    this.giveUpAfterMs = giveUpAfterMs;
    Connection.Events events = new Events();
    connections =
        new Connections(
            network,
            nodes,
            node ->
                new Connection(
                    node, events, user -> new FrameSocket(network, thread, node, token, user)));
    thread.execute(() -> thread.startTicks(ticker));
  }

  public void submit(Write write) {
    thread.execute(() -> start(write));
  }

  /** Opens once every write submitted so far has ended. */
  public CountDownLatch settled() {
    CountDownLatch latch = new CountDownLatch(1);
    thread.execute(() -> lanes.whenEnded(latch));
    return latch;
  }

  public void reconnect() {
    thread.execute(this::dropAll);
  }

  public void close() {
    thread.execute(
        () -> {
          thread.stopTicks(ticker);
          refuseAll(unknownOutcome("the client was closed"));
          dropAll();
        });
  }

  private void start(Write write) {
    long nowMs = Node.nowMs();
    write.submittedAtMs = nowMs;
    for (Part part : write.parts) {
      connections.count(part);
      pump(lanes.add(part), nowMs);
    }
  }

  private void pump(Lane lane, long nowMs) {
    if (lane.wantsToSend(nowMs)) {
      Connection connection = connections.choose(lane.route, nowMs);
      if (connection != null) {
        lane.send(nowMs, (part, share) -> connection.send(part, share, nowMs));
      }
    }
  }

  private void tick() {
    long nowMs = Node.nowMs();
    for (Connection connection : List.copyOf(connections.all())) {
      if (connection.isOverdue(nowMs, connection.everOpened() ? patienceMs : dialPatienceMs)) {
        timedOut(connection, nowMs);
      }
    }
    connections.review(nowMs);
    if (lanes.all().isEmpty()) {
      return;
    }
    lines.tick(nowMs);
    for (Lane lane : List.copyOf(lanes.all())) {
      tend(lane, nowMs);
    }
  }

  private void tend(Lane lane, long nowMs) {
    Part oldest = lane.oldest();
    long ageMs = oldest == null ? 0 : nowMs - oldest.write.submittedAtMs;
    if (oldest != null && ageMs > giveUpAfterMs) {
      String trouble = requireNonNullElse(oldest.lastRefusal, lastTrouble);
      refuseAll(lane, unknownOutcome("gave up after " + giveUpAfterMs + " ms: " + trouble));
      return;
    }
    Node owner = lane.route.owner();
    if (ageMs > PATIENCE_MS && owner != null && !lane.held) {
      Connection direct = connections.bypassTo(owner, nowMs);
      // Whoever held the lane's shares for a new owner has only just passed them on.
      if (direct != null && nowMs - lane.route.learnedAtMs() > PATIENCE_MS) {
        lane.moveTo(direct);
      }
    }
    pump(lane, nowMs);
  }

  private void timedOut(Connection connection, long nowMs) {
    lastTrouble = connection.node.url() + " did not answer in time";
    if (connection.everOpened()) {
      patienceMs = Math.min(patienceMs + PATIENCE_MS, MOST_PATIENCE_MS);
    } else {
      dialPatienceMs = Math.min(dialPatienceMs + PATIENCE_MS, MOST_PATIENCE_MS);
    }
    connections.avoid(connection);
    drop(connection, nowMs);
  }

  private void drop(Connection connection, long nowMs) {
    connections.drop(connection, nowMs);
    lanes.all().forEach(lane -> lane.lost(connection));
  }

  private void dropAll() {
    List.copyOf(connections.all()).forEach(connection -> drop(connection, Node.nowMs()));
  }

  private void refuseAll(Answer.Refusal refusal) {
    List.copyOf(lanes.all()).forEach(lane -> refuseAll(lane, refusal));
  }

  private void refuseAll(Lane lane, Answer.Refusal refusal) {
    lane.refuseAll(refusal);
    lanes.endWrites(lane);
  }

  private static Answer.Refusal unknownOutcome(String reason) {
    return new Answer.Refusal(
        ErrorCode.UNAVAILABLE, reason + ". It may have been written: send it again under its ID");
  }

  private final class Events implements Connection.Events {
    @Override
    public void answered(Connection connection, Part part, Answer answer) {
      long nowMs = Node.nowMs();
      Lane lane = lanes.of(part);
      if (answer instanceof Answer.Ack ack) {
        part.route.learn(nodes.named(ack.owner()));
        connections.served();
        long tookMs = nowMs - part.waitingSinceMs;
        patienceMs = Math.max(PATIENCE_MS, Math.min(2 * tookMs, SLOW_PATIENCE_MS));
        dialPatienceMs = PATIENCE_MS;
        lane.settle(part, ack);
        lines.served(lane, requireNonNullElse(part.route.owner(), connection.node));
      } else {
        refused(connection, lane, part, (Answer.Refusal) answer, nowMs);
      }
      lanes.endWrites(lane);
      pump(lane, nowMs);
    }

    private void refused(
        Connection connection, Lane lane, Part part, Answer.Refusal refusal, long nowMs) {
      part.lastRefusal = refusal.message();
      if (refusal.code() == ErrorCode.UNAUTHENTICATED) {
        // The connection's token has expired. A new connection asks for a new one.
        drop(connection, nowMs);
      } else if (refusal.code().retry() && refusal.code() != ErrorCode.STALE_TABLE) {
        if (lane.retry(part, refusal.code(), nowMs)) {
          lines.join(lane, requireNonNullElse(lane.route.owner(), connection.node), nowMs);
        }
        if (refusal.code() == ErrorCode.UNAVAILABLE
            && !connections.keepFailing()
            && connection.turnsAway(part, nowMs)) {
          connections.avoid(connection);
          drop(connection, nowMs);
        } else if (connection.isOverdue(part, nowMs, patienceMs)) {
          timedOut(connection, nowMs);
        }
      } else {
        lane.settle(part, refusal);
      }
    }

    @Override
    public void failed(Connection connection, FirthException cause) {
      lastTrouble = cause.getMessage();
      drop(connection, Node.nowMs());
      if (cause.code() == ErrorCode.UNAUTHENTICATED || cause.code() == ErrorCode.FORBIDDEN) {
        refuseAll(new Answer.Refusal(cause.code(), cause.getMessage()));
      } else if (!connection.everOpened()) {
        connection.node.shun();
      }
    }
  }
}
