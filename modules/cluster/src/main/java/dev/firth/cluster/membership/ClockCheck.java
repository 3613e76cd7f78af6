package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.Feature;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Checks this node's clock against other nodes'. A hypervisor can stop all of a machine's clocks,
 * which nothing on that machine can see, and it can stop several machines at once. So rows enter a
 * version only once this node has heard, since they came, the time of every node that may have
 * acknowledged an earlier write. {@link ClusterClock#latest} then tells how late they may have been
 * sent.
 *
 * <p>That takes a call to each such peer, beside a flush's upload. For one that does not answer,
 * its next heartbeat on the store serves. That time is a trip old, which can hide a short stop. So
 * a node that reaches no peer at all also puts no segment before it has read a later heartbeat.
 */
public final class ClockCheck {
  private static final String ASK = "time";

  /** The flushes of all tables that are cut within this time share one call to each peer. */
  private static final long SHARE_MS = Timing.TRIP_MS;

  private static final long READ_PAUSE_MS = Timing.TRIP_MS / 2;

  /** A peer that has shown no life for so long, in either way, is being taken over. */
  private static final long GIVE_UP_MS = Timing.PROBE_TIMEOUT_MS;

  /**
   * So many heartbeats after the one that a read has found comes one that is fresh from the store.
   */
  private static final int LANDED_SINCE = 1;

  /** Only one is on its way at a time, so the next after that was even sent after the read. */
  private static final int SENT_SINCE = 2;

  /** {@code beats} is how many new heartbeats stand in for an answer. */
  private record Waiter(long sinceMs, int beats, CompletableFuture<Void> checked) {}

  /** What the last wait for a peer has shown. */
  private enum State {
    ANSWERS,
    CUT_OFF,
    STOPPED
  }

  private static final class Peer {
    final Member member;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** For its latest heartbeats, by counter, when the last read was sent that found each. */
    final NavigableMap<Long, Long> lastReadMs = new TreeMap<>();

    long askedMs = Watch.NEVER;
    boolean askIsDue;
    boolean reading;
    State state = State.ANSWERS;

    Peer(Member member) {
      this.member = member;
    }
  }

  private final Context context;
  private final Health health;
  private final ClusterClock clock;
  private final Map<String, Peer> peers = new LinkedHashMap<>();
  private boolean wasIsolated;

  ClockCheck(Context context, Health health) {
    this.context = context;
    this.health = health;
    this.clock = context.clock();
    context.peers().serve(ASK, _ -> completedFuture(Json.write(clock.time())));
  }

  /** Completes once the clock is as late as each of these nodes' was when the rows so far came. */
  public CompletableFuture<Void> against(Collection<Member> members) {
    boolean held = isolated();
    return Futures.each(
        members.stream()
            .filter(member -> !context.isSelf(member) && health.seemsWell(member))
            .map(this::peer)
            .filter(peer -> !(held && peer.state == State.CUT_OFF))
            .toList(),
        peer -> await(peer, LANDED_SINCE, SHARE_MS));
  }

  /** One node that is likely to answer, if there is any. */
  public List<Member> anyPeer() {
    return health
        .successors(context.self())
        .filter(member -> health.seemsWell(member) && !health.outOfReach(member))
        .limit(1)
        .toList();
  }

  /** Completes when a segment may be put, which is nearly always at once. */
  CompletableFuture<Void> beforeSegment() {
    List<Peer> awaited = List.of();
    if (isolated()) {
      awaited = peers.values().stream().filter(peer -> peer.state == State.CUT_OFF).toList();
    } else if (!context.level().allows(Feature.UNCHECKED_LOG_DATES)) {
      awaited = anyPeer().stream().map(this::peer).toList();
    }
    return Futures.each(awaited, peer -> await(peer, SENT_SINCE, 0));
  }

  /** Notes that the clock has heard a time which that node read after {@code askedMs}. */
  void heard(Member from, long askedMs) {
    if (peers.get(from.id()) instanceof Peer peer) {
      peer.state = State.ANSWERS;
      release(peer, waiter -> waiter.sinceMs() < askedMs);
    }
  }

  /** Takes in the time of a heartbeat. */
  void read(NodeRecord record) {
    if (record.progress().clock() instanceof ClusterClock.Setting setting
        && record.progress().clockBaseMs() instanceof Long baseMs) {
      clock.hear(new ClusterClock.Time(baseMs, setting));
    }
  }

  /** Turns to the store for answers that are late, and ends the waits for failed nodes. */
  void review() {
    long nowMs = context.loop().nowMs();
    for (Peer peer : List.copyOf(peers.values())) {
      if (!health.seemsWell(peer.member)) {
        peers.remove(peer.member.id());
        release(peer, _ -> true);
      }
      release(peer, waiter -> nowMs - waiter.sinceMs() >= GIVE_UP_MS);
      if (peer.waiters.peek() instanceof Waiter first
          && nowMs - first.sinceMs() >= SHARE_MS + Timing.TRIP_MS) {
        readHeartbeats(peer);
      }
    }
  }

  private boolean isolated() {
    return peers.values().stream().noneMatch(peer -> peer.state == State.ANSWERS)
        && peers.values().stream().anyMatch(peer -> peer.state == State.CUT_OFF);
  }

  private Peer peer(Member member) {
    return peers.computeIfAbsent(member.id(), _ -> new Peer(member));
  }

  private CompletableFuture<Void> await(Peer peer, int beats, long shareMs) {
    long nowMs = context.loop().nowMs();
    Waiter waiter = new Waiter(nowMs, beats, new CompletableFuture<>());
    peer.waiters.add(waiter);
    if (!peer.askIsDue) {
      peer.askIsDue = true;
      context.life().after(Math.max(0, peer.askedMs + shareMs - nowMs), () -> ask(peer));
    }
    if (peer.state != State.ANSWERS || health.outOfReach(peer.member)) {
      readHeartbeats(peer);
    }
    return waiter.checked();
  }

  private void ask(Peer peer) {
    peer.askIsDue = false;
    if (!(peer.waiters.peekLast() instanceof Waiter last)) {
      return;
    }
    long askedMs = context.loop().nowMs();
    peer.askedMs = askedMs;
    Futures.on(
        context.peers().call(peer.member.url(), ASK, new byte[0], Timing.PROBE_TIMEOUT_MS),
        answer -> {
          clock.hear(Json.read(answer, ClusterClock.Time.class), askedMs);
          health.links().heard(peer.member);
          heard(peer.member, askedMs);
          release(peer, _ -> !last.checked().isDone());
        },
        _ -> readHeartbeats(peer));
  }

  private void readHeartbeats(Peer peer) {
    if (peer.reading || peer.waiters.isEmpty()) {
      return;
    }
    peer.reading = true;
    long sentMs = context.loop().nowMs();
    long sentWallMs = context.loop().wallMs();
    Runnable again =
        () -> {
          peer.reading = false;
          readHeartbeats(peer);
        };
    Futures.on(
        NodeRecord.read(context.storage(), peer.member.id())
            .whenComplete((_, _) -> context.life().after(READ_PAUSE_MS, again)),
        found -> saw(peer, found.value(), sentMs, sentWallMs),
        _ -> {});
  }

  private void saw(Peer peer, NodeRecord record, long sentMs, long sentWallMs) {
    read(record);
    if (record.state() != NodeRecord.State.LIVE
        || record.progress().wasSentBefore(sentWallMs - Timing.LATE_MS)) {
      // This is the last time that it has told.
      peer.state = State.STOPPED;
      release(peer, waiter -> waiter.sinceMs() <= sentMs);
      return;
    }
    peer.lastReadMs.put(record.counter(), sentMs);
    if (peer.lastReadMs.size() > SENT_SINCE + 1) {
      peer.lastReadMs.pollFirstEntry();
    }
    Predicate<Waiter> served =
        waiter ->
            peer.lastReadMs.headMap(record.counter() - waiter.beats(), true).values().stream()
                .anyMatch(readMs -> readMs >= waiter.sinceMs());
    if (!health.answers(peer.member) && peer.waiters.stream().anyMatch(served)) {
      peer.state = State.CUT_OFF;
    }
    release(peer, served);
  }

  private void release(Peer peer, Predicate<Waiter> condition) {
    if (isolated() != wasIsolated) {
      wasIsolated = !wasIsolated;
      if (wasIsolated) {
        // The segments so far have not waited for a heartbeat.
        clock.doubt(Timing.LATE_MS);
      }
    }
    while (peer.waiters.peek() instanceof Waiter first && condition.test(first)) {
      peer.waiters.remove().checked().complete(null);
    }
  }
}
