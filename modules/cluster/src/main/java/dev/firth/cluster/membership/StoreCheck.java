package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Probes.Outcome;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Finds out whether a slow request means that this node has lost part of the store, though not the
 * part that takes its heartbeats.
 *
 * <p>It reads that key again and again on the heartbeats' own connections. The loss is certain if
 * several heartbeats land while none of those reads is answered, which a full link or a busy node
 * does not cause, and if a witness reads the key before and after that, which trouble in the store
 * itself does not allow. If the witnesses are cut off too, their silence stands in for that. Such a
 * node can finish nothing, so it gives way however many others have.
 */
final class StoreCheck {
  /** What witnesses say of a key. */
  private enum Testimony {
    READABLE,
    /** None has read it, and one that is alive has not answered. */
    CUT_OFF,
    NONE
  }

  private final Context context;
  private final Health health;
  private final Probes probes;
  private final Heartbeat heartbeat;
  private final Consumer<String> giveWay;
  private CompletableFuture<Void> cleared = Futures.done();
  private long blindMs = Watch.NEVER;
  private boolean looking;
  private AtomicInteger hanging = new AtomicInteger();

  StoreCheck(
      Context context,
      Health health,
      Probes probes,
      Heartbeat heartbeat,
      Consumer<String> giveWay) {
    this.context = context;
    this.health = health;
    this.probes = probes;
    this.heartbeat = heartbeat;
    this.giveWay = giveWay;
    context.storage().onSlow(this::look);
  }

  /** Completes when the node can read what it gave way for, if it did. */
  CompletableFuture<Void> cleared() {
    return cleared;
  }

  /** When a key was last seen not to answer reads either, so that puts are not alone in failing. */
  long blindMs() {
    return blindMs;
  }

  private void look(String key) {
    if (looking || StoredRoster.holds(key) || !heartbeat.landing() || context.life().over()) {
      return;
    }
    looking = true;
    // Reads that still hang for an earlier key must not leave this one a single try.
    hanging = new AtomicInteger();
    CompletableFuture<Void> answered = new CompletableFuture<>();
    keepReading(key, answered);
    List<Member> witnesses = health.witnesses(context.self(), Health.WITNESSES / 2);
    Set<Member> silent = new HashSet<>(witnesses);
    // Most slow requests are only unlucky, and those must not cost any other node a read.
    Futures.logFailure(
        outrun(answered, 2)
            .thenCompose(outrun -> askIf(outrun, key, witnesses, silent))
            .thenCompose(
                before -> {
                  if (before == Testimony.READABLE) {
                    // The key may have come back only now, while the earlier reads still hang.
                    read(key, answered);
                  }
                  return outrun(answered, before == Testimony.NONE ? 0 : patience());
                })
            .thenCompose(outrun -> askIf(outrun, key, witnesses, silent))
            .thenAccept(after -> conclude(key, after, answered)),
        "Looking into " + key);
  }

  /**
   * How many more heartbeats to wait. Full machines lose packets for seconds at a time, and a
   * cluster that has just lost many nodes would be filled further by losing more. A node with CPU
   * to spare has no such excuse.
   */
  private int patience() {
    return hasIdleCpu() || health.canSpareOne()
        ? 2
        : (int) (2 * Timing.HINDERED_MS / Timing.BEAT_MS);
  }

  boolean hasIdleCpu() {
    double busy = Math.max(context.loop().utilization(), heartbeat.recorded().usage().busy());
    return busy < FlowLimits.LINGER_FROM;
  }

  private void conclude(String key, Testimony testimony, CompletableFuture<Void> answered) {
    if (testimony == Testimony.NONE || answered.isDone() || context.life().over()) {
      // What is stuck or slow for everyone should not be read all the time.
      long pauseMs = answered.complete(null) ? 2 * Timing.BEAT_MS : Timing.TRIP_MS;
      boolean slow = context.storage().knowsProcesses() && context.storage().isSlow(key);
      context.life().after(slow ? Timing.HINDERED_MS : pauseMs, () -> looking = false);
    } else if (testimony == Testimony.READABLE) {
      cleared = answered;
      giveWay.accept("other nodes can read " + key + " and it cannot");
    } else {
      // The key may be stuck for everyone, and then the node is better in than out.
      context.loop().schedule(2 * Timing.MEMORY_MS, () -> answered.complete(null));
      cleared = answered;
      giveWay.accept("it can neither read " + key + " nor reach all other nodes");
    }
  }

  /** Each read that hangs holds a connection, so the more of them do, the rarer they become. */
  private void keepReading(String key, CompletableFuture<Void> answered) {
    if (!answered.isDone()) {
      read(key, answered);
      context
          .loop()
          .schedule(Timing.TRIP_MS * Math.max(1, hanging.get()), () -> keepReading(key, answered));
    }
  }

  private void read(String key, CompletableFuture<Void> answered) {
    AtomicInteger count = hanging;
    count.incrementAndGet();
    var _ =
        heartbeat
            .reads(key)
            .whenComplete((_, _) -> count.decrementAndGet())
            .thenApply(read -> read && answered.complete(null));
  }

  /** Whether so many heartbeats, at least one, land before a read is answered. */
  private CompletableFuture<Boolean> outrun(CompletableFuture<Void> answered, int heartbeats) {
    return heartbeats == 0
        ? CompletableFuture.completedFuture(false)
        : await(answered, heartbeat.beats() + heartbeats);
  }

  private CompletableFuture<Boolean> await(CompletableFuture<Void> answered, long beats) {
    return context
        .loop()
        .sleep(Timing.TRIP_MS)
        .thenCompose(
            _ -> {
              if (answered.isDone() || !heartbeat.landing() || context.life().over()) {
                return CompletableFuture.completedFuture(false);
              }
              heartbeat.wake();
              return heartbeat.beats() >= beats
                  ? CompletableFuture.completedFuture(true)
                  : await(answered, beats);
            });
  }

  /**
   * Leaves in {@code silent} only the witnesses that have been so each time that they were asked.
   */
  private CompletableFuture<Testimony> askIf(
      boolean worthAsking, String key, List<Member> chosen, Set<Member> silent) {
    blindMs = worthAsking ? context.loop().nowMs() : blindMs;
    List<Member> witnesses = worthAsking ? chosen : List.of();
    CompletableFuture<Testimony> testimony = new CompletableFuture<>();
    Futures.pipe(
        Futures.map(
                witnesses,
                witness ->
                    ask(witness, key, testimony)
                        .thenApply(
                            cutOff -> {
                              if (!cutOff) {
                                silent.remove(witness);
                              }
                              return silent.contains(witness);
                            }))
            .thenApply(cutOff -> cutOff.contains(true) ? Testimony.CUT_OFF : Testimony.NONE),
        testimony);
    return testimony;
  }

  /**
   * Answers whether the witness is cut off from this node. A key that is stuck for everyone makes
   * busy witnesses late, so one counts only if it leaves a plain probe unanswered too.
   */
  private CompletableFuture<Boolean> ask(
      Member witness, String key, CompletableFuture<Testimony> testimony) {
    CompletableFuture<Boolean> reached =
        probes.probe(witness).thenApply(outcome -> outcome instanceof Outcome.Answered);
    return probes
        .askToRead(witness, key)
        .thenApply(
            outcome -> {
              if (outcome instanceof Outcome.Answered answer
                  && answer.said().passed()
                  && !answer.said().lossy()) {
                testimony.complete(Testimony.READABLE);
              }
              return outcome instanceof Outcome.Silent
                  && !reached.getNow(false)
                  && health.seemsWell(witness);
            });
  }
}
