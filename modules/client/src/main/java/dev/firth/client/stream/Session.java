package dev.firth.client.stream;

import static dev.firth.client.stream.Write.unknownOutcome;
import static java.util.Objects.requireNonNullElse;

import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * Carries one client's writes to their owners, through refusals and failures. Its public methods
 * may be called from any thread; everything else happens on its transport's.
 */
public final class Session {
  private final Transport transport;
  private final Nodes nodes;
  private final long giveUpAfterMs;
  private final Connections connections;
  private final Inbox inbox = new Inbox();
  private final Lanes lanes = new Lanes(inbox);
  private final Runnable ticker = this::tick;

  /** For each table that has been doubled, the N under which all its writes here are split. */
  private final Map<TableRef, Integer> doubled = new HashMap<>(0);

  /** The lanes that have a grant, and wait for others to catch up. */
  private final Set<Lane> ahead = new LinkedHashSet<>(0);

  private final Map<TableRef, TiedWindow> windows = new HashMap<>(0);

  private long started;

  /** With a connection. A refusal is kept with its lane, as it says nothing of other buckets. */
  private String lastTrouble = "no room was granted, or no answer came";

  public Session(Transport transport, Nodes nodes, long giveUpAfterMs) {
    this.transport = transport;
    this.nodes = nodes;
    this.giveUpAfterMs = giveUpAfterMs;
    connections = new Connections(transport, nodes, new Events());
    transport.execute(() -> transport.startTicks(ticker));
  }

  public void submit(Write write) {
    hold(write);
    release(write);
  }

  /** Takes a write that is not to be sent yet. It is given up with those that it follows. */
  public void hold(Write write) {
    inbox.add(write);
  }

  /** Sends a held write, unless it has been given up. */
  public void release(Write write) {
    transport.execute(() -> start(write));
  }

  /** Takes a held write back. False if it has been given up, of which its listener is told. */
  public boolean forget(Write write) {
    return inbox.take(write);
  }

  /** Opens once every write submitted so far has ended. */
  public CountDownLatch settled() {
    CountDownLatch latch = new CountDownLatch(1);
    transport.execute(() -> lanes.whenEnded(latch));
    return latch;
  }

  public void reconnect() {
    transport.execute(this::dropAll);
  }

  public void close() {
    transport.execute(
        () -> {
          transport.stopTicks(ticker);
          refuseAll(unknownOutcome("the client was closed"));
          dropAll();
        });
  }

  private void start(Write write) {
    if (!inbox.take(write)) {
      return;
    }
    long nowMs = transport.nowMs();
    write.submittedAtMs = nowMs;
    write.number = started++;
    write.sending = Place.newTicket(transport.random());
    int buckets = followDoubling(write);
    write.splitAgain(buckets);
    Optional<Write> gap = lanes.givenUpBefore(write);
    if (gap.isPresent()) {
      // Were it to wait in its lanes, it would fail later writes in turn, perhaps without end.
      write.giveUpUnsent(
          new Answer.Refusal(
              ErrorCode.UNAVAILABLE,
              "It follows '%s', which has been given up. Send both again, in order"
                  .formatted(gap.get().id())));
      lanes.report(List.of(write));
      return;
    }
    write.parts.forEach(this::enter);
    // A comparison must not queue behind the write that waits for it.
    if (write.parts.size() > 1 && !write.isOnlyARepeat()) {
      TiedWindow window =
          windows.computeIfAbsent(write.parts.get(0).route.table(), table -> new TiedWindow());
      window.add(write);
      open(window, nowMs);
    }
    write.parts.forEach(part -> pump(part.lane(), nowMs));
    if (buckets > 0) {
      write.parts.forEach(part -> lanes.endWrites(part.lane()));
    }
  }

  private void open(TiedWindow window, long nowMs) {
    window.open(nowMs).forEach(write -> write.parts.forEach(part -> pump(part.lane(), nowMs)));
  }

  private Lane enter(Part part) {
    part.ticket = Place.newTicket(transport.random(), part.write.sending);
    connections.count(part.route, part.bytes());
    return lanes.add(part);
  }

  /**
   * Gives the N of a write's table if it has been doubled, and else 0. When that is news, all the
   * table's writes are split again and sent in their old order, so that no later one overtakes
   * them.
   */
  private int followDoubling(Write write) {
    int buckets = write.splitter == null ? 0 : write.splitter.doubledTo();
    if (buckets == 0) {
      return 0;
    }
    TableRef table = write.parts.get(0).route.table();
    int before = doubled.getOrDefault(table, 0);
    if (buckets <= before) {
      return before;
    }
    doubled.put(table, buckets);
    startOver(table, unfinished -> unfinished.splitAgain(buckets));
    return buckets;
  }

  /** Takes all of a table's writes back, changes their parts, and sends them in their old order. */
  private void startOver(TableRef table, Consumer<Write> change) {
    for (Write unfinished : lanes.removeAll(table)) {
      change.accept(unfinished);
      unfinished.parts.forEach(this::enter);
    }
    lanes.endWrites(lanes.all());
    pumpAll(transport.nowMs());
  }

  /** Until the table has been looked up again, the part is only retried. */
  private void turnedBack(Part part, Answer.Refusal refusal, long nowMs) {
    Write write = part.write;
    Answer.Refusal last = write.isOnlyARepeat() ? refusal : write.turnedBack(part);
    if (last != null) {
      part.lane().refused(part, last);
      return;
    }
    part.lane().retry(part, refusal, nowMs, transport.random());
    if (write.isBehind()) {
      followDoubling(write);
      startOver(part.route.table(), Write::encodeAgain);
    } else if (write.reviser != null && write.splitter != null) {
      write.splitter.doubt();
    }
  }

  /** Ends the unanswered parts of a write, which their owners would only keep waiting. */
  private void withdraw(Write write, Answer.Refusal refusal, long nowMs) {
    List<Part> unanswered = write.parts.stream().filter(part -> part.outcome == null).toList();
    unanswered.forEach(part -> part.lane().withdraw(part, refusal));
    compareOtherwise(write);
    unanswered.forEach(part -> lanes.endWrites(part.lane()));
    unanswered.forEach(part -> pump(part.lane(), nowMs));
  }

  private void compareOtherwise(Write write) {
    CompletableFuture<List<Answer.Ack>> compared = write.compareOtherwise();
    if (compared != null) {
      CompletableFuture<?> unused =
          compared.whenComplete(
              (acks, failure) ->
                  transport.execute(() -> resume(write, acks == null ? List.of() : acks)));
    }
  }

  private void resume(Write write, List<Answer.Ack> acks) {
    if (write.suspended) {
      write.resume(acks);
      List.copyOf(write.parts).forEach(part -> lanes.endWrites(part.lane()));
    }
  }

  private void pump(Lane lane, long nowMs) {
    boolean moved = send(lane, nowMs);
    while (moved && !ahead.isEmpty()) {
      List<Lane> waited = List.copyOf(ahead);
      ahead.clear();
      moved = false;
      for (Lane next : waited) {
        moved |= send(next, nowMs);
      }
    }
  }

  private boolean send(Lane lane, long nowMs) {
    if (!lane.wantsToSend(nowMs)) {
      return false;
    }
    Connection connection = connections.choose(lane.route, nowMs);
    // A backlog that went through another node would cost the cluster twice.
    boolean betterSoon = lane.hasFreshGrant(nowMs) && connections.isApproaching(lane.route);
    boolean moved = connection != null && !betterSoon && lane.send(connection, nowMs);
    if (lane.holdsGrant()) {
      ahead.add(lane);
    }
    return moved;
  }

  private void pumpAll(long nowMs) {
    windows.values().forEach(window -> window.open(nowMs));
    lanes.all().forEach(lane -> pump(lane, nowMs));
  }

  private void tick() {
    long nowMs = transport.nowMs();
    for (Connection connection : List.copyOf(connections.all())) {
      if (connection.isSilent(nowMs, connections.dialPatienceMs())) {
        leave(connection, connection.node.url() + " did not answer in time");
      }
    }
    connections.review(nowMs);
    windows.values().removeIf(TiedWindow::isIdle);
    if (lanes.all().isEmpty() && windows.isEmpty()) {
      return;
    }
    Set<Lane> changed = new LinkedHashSet<>(0);
    for (Lane lane : lanes.all()) {
      Part oldest = lane.oldest();
      if (oldest != null && nowMs - oldest.write.submittedAtMs > giveUpAfterMs) {
        String trouble = requireNonNullElse(lane.lastRefusal, lastTrouble);
        String reason = "gave up after " + giveUpAfterMs + " ms: " + trouble;
        changed.addAll(lane.giveUp(unknownOutcome(reason)));
      }
    }
    lanes.endWrites(changed);
    pumpAll(nowMs);
  }

  private void leave(Connection connection, String trouble) {
    lastTrouble = trouble;
    connections.leave(connection, transport.nowMs());
    sendAgain(connection);
  }

  private void drop(Connection connection) {
    connections.drop(connection, transport.nowMs());
    sendAgain(connection);
  }

  private void sendAgain(Connection lost) {
    lanes.all().forEach(lane -> lane.lost(lost));
    pumpAll(transport.nowMs());
  }

  private void dropAll() {
    List.copyOf(connections.all()).forEach(this::drop);
  }

  private void refuseAll(Answer.Refusal refusal) {
    lanes.all().forEach(lane -> lane.giveUp(refusal));
    lanes.endWrites(lanes.all());
  }

  private final class Events implements Connection.Events {
    @Override
    public void opened(Connection connection) {
      connections.opened(connection, transport.nowMs());
      pumpAll(transport.nowMs());
    }

    @Override
    public void answered(Connection connection, Attempt attempt, Answer answer) {
      long nowMs = transport.nowMs();
      Lane lane = attempt.lane();
      if (answer instanceof Answer.Ack ack && attempt instanceof Part part) {
        servedBy(ack.owner(), lane.route);
        lane.acknowledged(part, ack);
        if (ack.goDirect()) {
          connections.goDirect(lane.route);
        }
      } else if (answer instanceof Answer.Grant grant && !(attempt instanceof Part)) {
        servedBy(grant.owner(), lane.route);
        connections.expect(lane.route, grant.bytes(), nowMs);
        lane.granted(grant.bytes(), nowMs);
      } else if (answer instanceof Answer.Refusal refusal) {
        refused(connection, attempt, refusal, nowMs);
      } else {
        Answer.Refusal wrong = new Answer.Refusal(ErrorCode.INTERNAL, "It was answered " + answer);
        refused(connection, attempt, wrong, nowMs);
      }
      if (attempt instanceof Part part) {
        List<Lane> joined = part.write.joinParted(part).stream().map(Session.this::enter).toList();
        joined.forEach(own -> pump(own, nowMs));
        part.write.veto().ifPresent(refusal -> withdraw(part.write, refusal, nowMs));
      }
      lanes.endWrites(lane);
      if (attempt instanceof Part part && part.write.window != null) {
        open(part.write.window, nowMs);
      }
      pump(lane, nowMs);
    }

    private void servedBy(String url, Route route) {
      Node owner = nodes.named(url);
      route.learn(owner);
      connections.served();
      if (owner != null) {
        owner.served();
      }
    }

    private void refused(
        Connection connection, Attempt attempt, Answer.Refusal refusal, long nowMs) {
      ErrorCode code = refusal.code();
      if (code == ErrorCode.UNAUTHENTICATED) {
        // The connection's token has expired. A new connection asks for a new one.
        attempt.lane().retry(attempt, refusal, nowMs, transport.random());
        drop(connection);
      } else if (code == ErrorCode.STALE_REVISION && attempt instanceof Part part) {
        turnedBack(part, refusal, nowMs);
      } else if (code.retry() && code != ErrorCode.STALE_TABLE) {
        if (code == ErrorCode.UNAVAILABLE) {
          // The trouble may be this node's own, or only that of an owner behind it.
          connection.ping();
          // Or it may be between the two, and then only a connection to the owner helps.
          connections.expect(attempt.lane().route, 0, nowMs);
        }
        attempt.lane().retry(attempt, refusal, nowMs, transport.random());
      } else if (code == ErrorCode.STALE_TABLE
          && attempt instanceof Part part
          && part.write.splitter != null
          && part.write.splitter.doubt()) {
        // The lane now asks for room, which is refused for good if the table has been dropped.
        attempt.lane().retry(attempt, refusal, nowMs, transport.random());
        followDoubling(part.write);
      } else {
        List<Part> ended = attempt.lane().refused(attempt, refusal);
        if (!(attempt instanceof Part)) {
          ended.forEach(part -> withdraw(part.write, refusal, nowMs));
        }
      }
    }

    @Override
    public void arrived(TiedWindow window) {
      open(window, transport.nowMs());
    }

    @Override
    public void pinged(Connection connection, Answer answer) {
      if (answer instanceof Answer.Refusal refusal
          && connections.mayLeave(connection, transport.nowMs())) {
        leave(connection, refusal.message());
      }
    }

    @Override
    public void failed(Connection connection, FirthException cause) {
      lastTrouble = cause.getMessage();
      if (cause.code() == ErrorCode.UNAUTHENTICATED || cause.code() == ErrorCode.FORBIDDEN) {
        refuseAll(new Answer.Refusal(cause.code(), cause.getMessage()));
        drop(connection);
      } else if (connection.hasOpened()) {
        drop(connection);
      } else {
        leave(connection, lastTrouble);
      }
    }
  }
}
