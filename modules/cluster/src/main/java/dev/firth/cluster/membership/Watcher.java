package dev.firth.cluster.membership;

import static dev.firth.cluster.membership.Health.HEIRS;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gathers evidence about the few nodes whose heir this one is, which are its predecessors on the
 * ring, and about any that it doubts. It probes them, and reads the store only about those whose
 * answers do not show life. It looks further back only when they fall silent, so every dead node
 * has a live watcher however many die together, and the cost does not grow with the cluster.
 */
final class Watcher {
  private static final String WARN = "untraceable";

  /** Well within the time for which a doubt lasts. */
  private static final long WARNING_PAUSE_MS = Timing.MEMORY_MS / 8;

  private final Context context;
  private final Roster roster;
  private final Heartbeat heartbeat;
  private final Probes probes;
  private final Links links;
  private final ClockCheck clockCheck;
  private final Predicate<Member> suspect;
  private final Map<String, Watch> watches = new LinkedHashMap<>();
  private Runnable changed = () -> {};
  private int farStep;
  private long reserveUntilMs = Watch.NEVER;

  Watcher(
      Context context,
      Roster roster,
      Heartbeat heartbeat,
      Probes probes,
      Links links,
      ClockCheck clockCheck,
      Predicate<Member> suspect) {
    this.context = context;
    this.roster = roster;
    this.heartbeat = heartbeat;
    this.probes = probes;
    this.links = links;
    this.clockCheck = clockCheck;
    this.suspect = suspect;
  }

  /** Starts to watch. The listener runs after each round, and after any news of a suspect. */
  void start(Runnable listener) {
    changed = listener;
    context
        .peers()
        .serve(
            WARN,
            body -> {
              doubt(Json.read(body, Member.class));
              return CompletableFuture.completedFuture(new byte[0]);
            });
    context.life().every(Timing.TRIP_MS, this::round);
    context.life().after(0, this::round);
  }

  Collection<Watch> watches() {
    return watches.values();
  }

  @Nullable Watch find(Member member) {
    return watches.get(member.id());
  }

  /** Watches a node that has left a request unanswered, until it is reached again. */
  Watch doubt(Member member) {
    Watch watch = watch(member);
    boolean first = watch.doubtedMs == Watch.NEVER;
    watch.doubtedMs = context.loop().nowMs();
    if (first) {
      watch.firstDoubtedMs = watch.doubtedMs;
      probe(watch);
    }
    return watch;
  }

  /** The nodes that share the takeover of a member: its nearest successors that seem well. */
  List<Member> heirs(Member member) {
    return roster.successors(member).filter(suspect.negate()).limit(HEIRS).toList();
  }

  /** Whether this node knows as much of a dead node's log as the other heirs. If not, it asks. */
  boolean knowsLogEnd(Watch watch) {
    if (context.loop().nowMs() - watch.gatheredMs > Timing.LATE_MS) {
      watch.gatheredMs = Long.MAX_VALUE;
      Futures.logFailure(
          LogEnds.gather(context, watch, heirs(watch.member()))
              .thenRunAsync(
                  () -> {
                    watch.gatheredMs = context.loop().nowMs();
                    if (!context.life().over()) {
                      changed.run();
                    }
                  },
                  context.loop()),
          "Asking heirs");
    }
    return watch.gatheredMs != Long.MAX_VALUE;
  }

  /** Looks further back for a while, so as to see a member and all its heirs. */
  void watchAsReserve(Member member) {
    long nowMs = context.loop().nowMs();
    boolean watched = find(member) instanceof Watch watch && watch.near;
    if (!watched && nowMs >= reserveUntilMs && !context.life().over()) {
      reserveUntilMs = nowMs + Timing.NO_COMMIT_MS;
      round();
    }
  }

  private Watch watch(Member member) {
    return watches.computeIfAbsent(member.id(), _ -> new Watch(member));
  }

  private void round() {
    long nowMs = context.loop().nowMs();
    Set<Member> near = near();
    near.forEach(this::watch);
    for (Watch watch : List.copyOf(watches.values())) {
      boolean known = watch.near || watch.doubtedMs != Watch.NEVER;
      watch.near = near.contains(watch.member());
      boolean doubted = nowMs - watch.doubtedMs < Timing.MEMORY_MS;
      if (!watch.near && !(doubted && roster.contains(watch.member()))) {
        watches.remove(watch.member().id());
      } else if (watch.state() != NodeRecord.State.RETIRED) {
        // A new watch gets a round to answer in, unless it is due to trouble nearby.
        if ((known || near.size() > HEIRS) && !watch.vouchesForItself(nowMs)) {
          read(watch);
        }
        probe(watch);
        if (watch.near && watch.untraceable(nowMs) && nowMs >= watch.nextWarningMs) {
          watch.nextWarningMs = nowMs + WARNING_PAUSE_MS;
          warnOthers(watch.member());
        }
      }
    }
    probeFar();
    changed.run();
  }

  /** A node whose record is damaged cannot be retired, so the roster will never tell them. */
  private void warnOthers(Member untraceable) {
    for (Member other : roster.members()) {
      if (!context.isSelf(other) && !other.url().equals(untraceable.url())) {
        var _ = context.peers().call(other.url(), WARN, Json.write(untraceable), Timing.CALL_MS);
      }
    }
  }

  private Set<Member> near() {
    Set<Member> chosen = new LinkedHashSet<>();
    int reach = HEIRS + (context.loop().nowMs() < reserveUntilMs ? Health.RESERVES : 0);
    for (int step = 1; step <= reach && step < roster.members().size(); step++) {
      Member member = roster.predecessor(step);
      chosen.add(member);
      if (suspect.test(member)) {
        // Its other heirs may have died with it, and their shares then fall to us.
        List<Member> heirs = heirs(member);
        roster
            .successors(member)
            .takeWhile(other -> !heirs.isEmpty() && !other.equals(heirs.getLast()))
            .forEach(chosen::add);
        chosen.addAll(heirs);
        // Silence near at hand makes us an heir further back; a run of it widens the look fast.
        reach += step <= reach - HEIRS + 1 ? 3 : 1;
      }
    }
    chosen.remove(context.self());
    return chosen;
  }

  /**
   * Probes one of the nodes that lie 8, 16, 32 and so on places back. These few fixed links carry a
   * change of the roster to a thousand nodes in about two seconds.
   */
  private void probeFar() {
    int size = roster.members().size();
    farStep = farStep > 0 && 2 * farStep < size ? 2 * farStep : 2 * HEIRS;
    if (farStep < size) {
      Futures.logFailure(probe(roster.predecessor(farStep)), "Following the roster");
    }
  }

  private void probe(Watch watch) {
    if (watch.probing || watch.state() != NodeRecord.State.LIVE) {
      return;
    }
    watch.probing = true;
    Futures.logFailure(
        probe(watch.member())
            .whenComplete((_, _) -> watch.probing = false)
            .thenAccept(outcome -> probed(watch, outcome)),
        "Probing");
  }

  private CompletableFuture<Probes.Outcome> probe(Member member) {
    long askedMs = context.loop().nowMs();
    return probes
        .probe(member)
        .thenApply(
            outcome -> {
              if (outcome instanceof Probes.Outcome.Answered) {
                links.heard(member);
                clockCheck.heard(member, askedMs);
              }
              return outcome;
            });
  }

  private void probed(Watch watch, Probes.Outcome outcome) {
    boolean wasGone = watch.seemsGone();
    watch.probed(outcome, context.loop().nowMs());
    if (outcome instanceof Probes.Outcome.Answered && watch.doubtedMs != Watch.NEVER) {
      Futures.logFailure(
          context
              .peers()
              .canForward(watch.member().url())
              .thenAccept(can -> watch.doubtedMs = can ? Watch.NEVER : watch.doubtedMs),
          "Probing");
    } else if (watch.seemsGone() && !wasGone && watch.near && !context.life().over()) {
      // The freeze starts at once from the last answer. Should that be stale, this saves a trip.
      read(watch);
      changed.run();
    }
  }

  private void read(Watch watch) {
    long sentMs = context.loop().nowMs();
    if (watch.near) {
      // Only a watcher whose own heartbeats land may accuse.
      heartbeat.wake();
    } else if (watch.nextReadMs == Watch.NEVER) {
      // Every node may doubt the same one at the same moment.
      watch.nextReadMs = sentMs + context.loop().random().nextLong(roster.sharedReadPauseMs());
    }
    if (watch.reading || (!watch.near && sentMs < watch.nextReadMs)) {
      return;
    }
    watch.reading = true;
    watch.nextReadMs = sentMs + roster.sharedReadPauseMs();
    Futures.on(
        NodeRecord.read(context.storage(), watch.member().id()),
        record -> {
          watch.reading = false;
          watch.damaged = false;
          watch.saw(record, sentMs, context.loop().nowMs());
          // However nodes are split, some node on each side reads a record of the other.
          clockCheck.read(record.value(), watch.sentAfterMs(record.value(), sentMs));
          if (suspect.test(watch.member()) && !context.life().over()) {
            changed.run();
          }
        },
        error -> {
          watch.reading = false;
          watch.damaged |= error instanceof DamagedException;
        });
  }
}
