package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Probes.Outcome;
import dev.firth.runtime.Futures;
import dev.firth.store.StuckPuts;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends an incarnation whose heartbeats land while its work does not get done, if another node would
 * do better. It is hindered when it stutters, when one kind of put does not land, or when it has
 * committed nothing for so long that only a takeover could keep the 10 s. A node that is merely
 * full has none of these, since its work goes on. It then gives way only if half of its witnesses
 * are well, and the cluster can spare it.
 */
final class SelfCheck {
  private final Context context;
  private final Health health;
  private final Probes probes;
  private final Pulse pulse;
  private final StallMeter stalls;
  private final StoreCheck storeCheck;
  private long noCommitMs;
  private long nextAskMs = Watch.NEVER;
  private boolean gaveWay;

  SelfCheck(Context context, Health health, Probes probes, Pulse pulse, StallMeter stalls) {
    this.context = context;
    this.health = health;
    this.probes = probes;
    this.pulse = pulse;
    this.stalls = stalls;
    this.storeCheck = new StoreCheck(context, health, probes, pulse, this::giveWay);
  }

  void review(long noCommitMs) {
    this.noCommitMs = noCommitMs;
    if (context.loop().nowMs() >= nextAskMs && hindrance() != null && health.canSpareOne()) {
      nextAskMs = context.loop().nowMs() + Timing.BEAT_MS;
      Futures.logFailure(othersAreWell().thenRun(this::giveWayIfHindered), "Asking witnesses");
    }
  }

  /** Whether it is far from any hindrance, so that it can stand witness. */
  boolean unhindered() {
    return stalls.smooth()
        && noCommitMs < Timing.NO_COMMIT_MS - Timing.HINDERED_MS
        && stuckPuts().stream().allMatch(this::isRecent);
  }

  boolean gaveWay() {
    return gaveWay;
  }

  /** Completes when the node can read what it gave way for, if it did. */
  CompletableFuture<Void> cleared() {
    return storeCheck.cleared();
  }

  private List<StuckPuts.Stuck> stuckPuts() {
    return context.storage().stuckPuts().all(Timing.SILENT_MS);
  }

  private boolean isRecent(StuckPuts.Stuck put) {
    return context.loop().nowMs() - put.sinceMs() < Timing.LATE_MS;
  }

  private @Nullable String hindrance() {
    if (stalls.stutters()) {
      return "it stutters";
    }
    // While the store is down for everyone, giving way would only add a takeover to the recovery.
    long nowMs = context.loop().nowMs();
    long storeUpSinceMs = pulse.landingSinceMs();
    for (StuckPuts.Stuck put : stuckPuts()) {
      // Where reads have failed too, the store check can tell whose fault that is.
      if (nowMs - put.sinceMs() >= Timing.HINDERED_MS
          && put.sinceMs() > Math.max(storeUpSinceMs, storeCheck.blindMs())
          && !StoredRoster.holds(put.key())) {
        return "it cannot write " + put.key();
      }
    }
    boolean stuck = Math.min(noCommitMs, nowMs - storeUpSinceMs) > Timing.NO_COMMIT_MS;
    return stuck ? "it commits nothing" : null;
  }

  /** Completes as soon as half have said so, and otherwise never. */
  private CompletableFuture<Void> othersAreWell() {
    CompletableFuture<Void> enough = new CompletableFuture<>();
    List<Member> witnesses = health.witnesses(context.self(), Timing.WITNESSES);
    int[] needed = {Math.ceilDiv(witnesses.size(), 2)};
    for (Member witness : witnesses) {
      Futures.logFailure(
          probes
              .probe(witness)
              .thenAccept(
                  outcome -> {
                    if (outcome instanceof Outcome.Answered it && it.well() && --needed[0] == 0) {
                      enough.complete(null);
                    }
                  }),
          "Probing");
    }
    return enough;
  }

  private void giveWayIfHindered() {
    if (hindrance() instanceof String hindrance) {
      giveWay(hindrance + ", while other nodes are well");
    }
  }

  private void giveWay(String reason) {
    gaveWay |= !context.life().over();
    context.life().end(reason);
  }
}
