package dev.firth.cluster.routing;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.LogClock;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.placement.Placement;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the dates of writes in order, though a hypervisor may stop any nodes' clocks unseen.
 *
 * <p>Each cell has three <i>referees</i>. In a round, a node exchanges times with two of them, and
 * both sides move up to the later. It makes one round before it dates a write, and another before
 * it acknowledges that. Any two majorities overlap, so whoever dates a later write hears of the
 * earlier date. See journal/decisions/checking-the-clock.md.
 */
public final class ClockQuorum implements LogClock {
  private static final String EXCHANGE = "time";
  private static final int REFEREES = 3;
  private static final long CHECK = Long.MAX_VALUE;

  private static final class Round {
    final Collection<TableRef> tables;
    final long sinceMs;

    /** The base that an announcement needs the referees' clocks to reach, or {@link #CHECK}. */
    final long enoughMs;

    final Set<Member> asked = new HashSet<>();
    final Set<Member> written = new HashSet<>();
    final Set<Member> heard = new HashSet<>();
    final CompletableFuture<Void> done = new CompletableFuture<>();

    Round(Collection<TableRef> tables, long sinceMs, long enoughMs) {
      this.tables = tables;
      this.sinceMs = sinceMs;
      this.enoughMs = enoughMs;
    }
  }

  private final Context context;
  private final ClusterClock clock;
  private final Health health;
  private final Placement placement;
  private final Detours detours;
  private final List<Round> rounds = new ArrayList<>();
  private final Set<Member> late = new HashSet<>();

  public ClockQuorum(
      Context context, ClusterClock clock, Health health, Placement placement, Detours detours) {
    this.context = context;
    this.clock = clock;
    this.health = health;
    this.placement = placement;
    this.detours = detours;
    detours.serve(
        EXCHANGE,
        body -> {
          clock.hear(Json.read(body, ClusterClock.Time.class));
          return completedFuture(Json.write(clock.time()));
        });
    health.onHeartbeat(this::read);
    context.life().every(Timing.MEMORY_MS, () -> late.removeIf(m -> !health.seemsWell(m)));
    context.life().every(Timing.TRIP_MS / 2, () -> List.copyOf(rounds).forEach(this::advance));
  }

  @Override
  public CompletableFuture<Void> check(Collection<TableRef> tables) {
    return begin(new Round(tables, context.loop().nowMs(), CHECK));
  }

  @Override
  public CompletableFuture<Void> announce(Collection<TableRef> tables) {
    return begin(new Round(tables, context.loop().nowMs(), clock.time().baseMs()));
  }

  @Override
  public long leadMs() {
    return clock.leadMs();
  }

  private CompletableFuture<Void> begin(Round round) {
    round.heard.add(context.self());
    rounds.add(round);
    advance(round);
    return round.done;
  }

  /** In a partition, a referee's heartbeat is often quicker than its letter. */
  private void read(NodeRecord record, long sentAfterMs) {
    if (record.progress().clock() instanceof ClusterClock.Setting setting
        && record.progress().clockBaseMs() instanceof Long baseMs) {
      clock.hear(new ClusterClock.Time(baseMs, setting));
      for (Round round : List.copyOf(rounds)) {
        if (round.enoughMs == CHECK ? sentAfterMs > round.sinceMs : baseMs >= round.enoughMs) {
          round.heard.add(record.member());
          advance(round);
        }
      }
    }
  }

  private void advance(Round round) {
    if (round.done.isDone()) {
      return;
    }
    boolean complete = true;
    for (List<Member> cell : placement.cellsOf(round.tables)) {
      List<Member> referees = cell.stream().filter(m -> !health.ended(m)).limit(REFEREES).toList();
      List<Member> unheard = referees.stream().filter(m -> !round.heard.contains(m)).toList();
      if (!unheard.isEmpty() && 2 * unheard.size() >= referees.size()) {
        complete = false;
        // Letters cost puts, so none is written while those in reach can make a majority.
        boolean cut = 2 * unheard.stream().filter(health::outOfReach).count() >= referees.size();
        toAsk(round, unheard, unheard.size() - (referees.size() - 1) / 2)
            .forEach(referee -> ask(round, referee, cut));
      }
    }
    if (complete) {
      rounds.remove(round);
      round.done.complete(null);
    }
  }

  /** Only as many as are needed, until one is late. That is then the last to be chosen. */
  private List<Member> toAsk(Round round, List<Member> unheard, int needed) {
    long waiting = unheard.stream().filter(round.asked::contains).count();
    if (context.loop().nowMs() - round.sinceMs >= Timing.TRIP_MS) {
      unheard.stream().filter(round.asked::contains).forEach(late::add);
      return unheard;
    } else if (unheard.stream().filter(m -> !late.contains(m)).count() < needed) {
      return unheard;
    }
    return unheard.stream()
        .filter(m -> !late.contains(m) && !round.asked.contains(m))
        .sorted(comparingInt(m -> m.url().hashCode() * context.self().id().hashCode()))
        .limit(Math.max(0, needed - waiting))
        .toList();
  }

  private void ask(Round round, Member referee, boolean cut) {
    if (health.outOfReach(referee)
        || health.links().silent(referee, round.sinceMs + Timing.CALL_MS)) {
      health.doubt(referee);
    }
    if (round.asked.add(referee)) {
      var answer = context.peers().call(referee.url(), EXCHANGE, told(), Timing.PROBE_TIMEOUT_MS);
      await(round, referee, answer, round.asked);
    }
    if (cut && health.outOfReach(referee) && round.written.add(referee)) {
      await(round, referee, detours.calls().call(referee.id(), EXCHANGE, told()), round.written);
    }
  }

  private void await(
      Round round, Member referee, CompletableFuture<byte[]> answer, Set<Member> pending) {
    Futures.on(
        answer,
        body -> {
          clock.hear(Json.read(body, ClusterClock.Time.class), round.sinceMs);
          round.heard.add(referee);
          late.remove(referee);
          advance(round);
        },
        _ -> {
          pending.remove(referee);
          late.add(referee);
          if (!round.done.isDone()) {
            health.doubt(referee);
          }
        });
  }

  private byte[] told() {
    return Json.write(clock.time());
  }
}
