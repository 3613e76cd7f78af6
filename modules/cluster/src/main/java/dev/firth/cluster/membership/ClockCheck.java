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
import java.util.stream.Stream;

/**
 * Checks this node's clock against other nodes'. A hypervisor can stop all of a machine's clocks,
 * which nothing on that machine can see, and it can stop several machines at once. So rows enter a
 * version only once this node has heard, since they came, the time of every node that may have
 * acknowledged an earlier write. {@link ClusterClock#latest} then tells how late they may have been
 * sent.
 *
 * <p>That takes a call to each such peer, beside a flush's upload. For one that does not answer, a
 * heartbeat on the store serves. Its time is a trip old, which can hide a short stop. So while a
 * peer is <i>cut off</i>, every segment waits for its heartbeat, and is dated after that.
 */
public final class ClockCheck {
  private static final String ASK = "time";

  /** The flushes of all tables that are cut within this time share one call to each peer. */
  private static final long SHARE_MS = Timing.TRIP_MS;

  private static final long READ_PAUSE_MS = Timing.TRIP_MS / 2;

  /** A peer that has shown no life for so long, in either way, is being taken over. */
  private static final long GIVE_UP_MS = Timing.PROBE_TIMEOUT_MS;

  private record Waiter(long sinceMs, CompletableFuture<Void> checked) {}

  private static final class Peer {
    final Member member;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** For its latest heartbeats, by counter, when the last read was sent that found each. */
    final NavigableMap<Long, Long> lastReadMs = new TreeMap<>();

    long askedMs = Watch.NEVER;
    boolean askIsDue;
    boolean reading;
    boolean cutOff;

    Peer(Member member) {
      this.member = member;
    }
  }

  private final Context context;
  private final Health health;
  private final ClusterClock clock;
  private final Map<String, Peer> peers = new LinkedHashMap<>();

  ClockCheck(Context context, Health health) {
    this.context = context;
    this.health = health;
    this.clock = context.clock();
    context.peers().serve(ASK, _ -> completedFuture(Json.write(clock.time())));
  }

  /** Completes once the clock is as late as each of these nodes' was when the rows so far came. */
  public CompletableFuture<Void> against(Collection<Member> members) {
    return Futures.each(
        members.stream()
            .filter(member -> !context.isSelf(member) && health.seemsWell(member))
            .map(this::peer)
            .filter(peer -> !peer.cutOff)
            .toList(),
        peer -> await(peer, SHARE_MS));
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
    Stream<Peer> forOldHeirs =
        context.level().allows(Feature.UNCHECKED_LOG_DATES)
            ? Stream.empty()
            : anyPeer().stream().map(this::peer);
    List<Peer> cutOff = peers.values().stream().filter(peer -> peer.cutOff).toList();
    return Futures.each(
        Stream.concat(cutOff.stream(), forOldHeirs).distinct().toList(), peer -> await(peer, 0));
  }

  /** Notes that the clock has heard a time which that node read after {@code askedMs}. */
  void heard(Member from, long askedMs) {
    if (peers.get(from.id()) instanceof Peer peer) {
      peer.cutOff &= context.loop().nowMs() - askedMs > Timing.CALL_MS;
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
          && nowMs - first.sinceMs() >= Timing.CALL_MS) {
        readHeartbeats(peer);
      }
    }
  }

  private Peer peer(Member member) {
    return peers.computeIfAbsent(member.id(), _ -> new Peer(member));
  }

  private CompletableFuture<Void> await(Peer peer, long shareMs) {
    long nowMs = context.loop().nowMs();
    Waiter waiter = new Waiter(nowMs, new CompletableFuture<>());
    peer.waiters.add(waiter);
    if (!peer.askIsDue) {
      peer.askIsDue = true;
      context.life().after(Math.max(0, peer.askedMs + shareMs - nowMs), () -> ask(peer));
    }
    if (peer.cutOff || health.outOfReach(peer.member)) {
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
    if (record.state() != NodeRecord.State.LIVE) {
      peer.cutOff = false;
      release(peer, _ -> true);
    } else if (record.progress().wasSentBefore(sentWallMs - Timing.LATE_MS)) {
      // It has stopped, so this is the last time that it has told.
      release(peer, waiter -> waiter.sinceMs() <= sentMs);
    } else {
      long afterMs = sentAfterMs(peer, record, sentMs);
      Predicate<Waiter> served = waiter -> waiter.sinceMs() < afterMs;
      if (!peer.cutOff && !health.answers(peer.member) && peer.waiters.stream().anyMatch(served)) {
        peer.cutOff = true;
        clock.doubt(Timing.LATE_MS);
      }
      release(peer, served);
    }
  }

  /**
   * Notes a read, and gives a moment after which its heartbeat was surely sent. Only one is on its
   * way at a time, so it was sent after any read that found the last but one.
   */
  private static long sentAfterMs(Peer peer, NodeRecord seen, long readSentMs) {
    peer.lastReadMs.put(seen.counter(), readSentMs);
    NavigableMap<Long, Long> earlier = peer.lastReadMs.headMap(seen.counter() - 2, true);
    long afterMs = earlier.isEmpty() ? Watch.NEVER : earlier.lastEntry().getValue();
    earlier.clear();
    return afterMs;
  }

  private static void release(Peer peer, Predicate<Waiter> condition) {
    while (peer.waiters.peek() instanceof Waiter first && condition.test(first)) {
      peer.waiters.remove().checked().complete(null);
    }
  }
}
