package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How many reads, or how many writes, a node may send each second. Every try counts, and so does
 * each key of a delete, as on S3. Requests over the budget wait on the node, by {@link Priority}.
 *
 * <p>Once a second it looks at the share of first tries that the store has throttled. Further tries
 * are left out, or one key that is always refused would slow all others. After a throttled second,
 * background work gives up the excess and more. Urgent work is limited only if that is not enough,
 * and then to what the store took. Both rates rise again, slowly at first.
 *
 * <p>A store may also refuse the same share whatever it is sent, because it is failing or others
 * flood it. Sending less then only makes rows late, so the limit on urgent work is lifted.
 */
final class RequestBudget {
  private static final long PERIOD_MS = 1_000;
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** A smaller share or number of refusals is noise, which any large store has. */
  private static final double THROTTLED_SHARE = 0.025;

  private static final int THROTTLED_COUNT = 3;

  /** Well within the 3,500 writes a second of a new S3 bucket. */
  private static final double BACKGROUND_START = 1_500;

  /**
   * Background work always backs off to this share of what the store took, so that it yields to
   * other nodes' urgent work too. Urgent work does so if one cut has not helped.
   */
  private static final double DEEP_CUT = 0.85;

  private static final double BACKGROUND_FLOOR = 20;

  /** Commits make garbage, so background work keeps this much for each urgent request. */
  private static final double BACKGROUND_PER_URGENT = 0.05;

  /** Enough for the ticks of about 70 tables. */
  private static final double URGENT_FLOOR = 200;

  /**
   * A node's load comes in bursts, and refusals in a lull are due to other nodes. So its urgent
   * rate is judged by the most that the store has lately taken of it, which fades by this each
   * period.
   */
  private static final double PEAK_FADE = 0.95;

  /** The rise after the first calm period. It doubles with each further one. */
  private static final double FIRST_RISE = 0.02;

  private static final double MAX_RISE = 0.15;

  /** Larger deletes come in bursts that the store throttles. */
  private static final int MAX_BATCH = 250;

  /** After so many calm periods, the throttling is forgotten. */
  private static final int CALM_PERIODS = 10;

  /** If two cuts or more, down to this share, have not halved the throttling, more will not. */
  private static final double FUTILE_RATE = 0.7;

  private static final long LIFTED_MS = 20_000;

  private final Loop loop;
  private final Pacer urgent;
  private final Pacer background;

  private long periodStartMs;
  private long sentUrgent;
  private long sentBackground;
  private long answered;
  private long throttled;

  /** A store judges by the last second or so. Until then, its answers to a cut say nothing. */
  private long settledMs = Long.MIN_VALUE / 2;

  private long calmPeriods = CALM_PERIODS;
  private double urgentPeak;
  private int urgentCuts;
  private double shareBeforeCuts;
  private double rateBeforeCuts;
  private long liftedUntilMs = Long.MIN_VALUE;
  private long totalThrottled;

  RequestBudget(Loop loop) {
    this.loop = loop;
    this.urgent = new Pacer(loop, UNLIMITED);
    this.background = new Pacer(loop, BACKGROUND_START);
    this.periodStartMs = loop.nowMs();
  }

  /** See {@link Pacer#take}. */
  CompletableFuture<Void> take(Priority priority, int cost, boolean repeat) {
    review();
    if (priority == Priority.LOG) {
      return Futures.done();
    }
    return priority.isBackground()
        ? background.take(priority, cost, repeat).thenRun(() -> sentBackground += cost)
        : urgent.take(priority, cost, repeat).thenRun(() -> sentUrgent += cost);
  }

  /** Takes note of the answer to a try that counted as {@code cost} requests. */
  void answered(long sentMs, boolean repeat, int cost, @Nullable Throwable failure) {
    int refused = 0;
    if (failure != null && Futures.cause(failure) instanceof StoreException e && e.throttled()) {
      refused = e.keysLeft().isEmpty() ? cost : e.keysLeft().size();
    }
    totalThrottled += refused;
    if (!repeat && sentMs >= settledMs) {
      answered += cost;
      throttled += refused;
    }
    review();
  }

  /** How many keys one delete should have. */
  int batchSize() {
    return Math.clamp((long) background.burst(), 1, MAX_BATCH);
  }

  /** Whether urgent work has had to wait since then. This may be asked on any thread. */
  boolean heldUrgentSince(long ms) {
    return urgent.waitedSince(ms);
  }

  long totalThrottled() {
    return totalThrottled;
  }

  private void review() {
    long tookMs = loop.nowMs() - periodStartMs;
    if (tookMs < PERIOD_MS) {
      return;
    }
    double share = (double) throttled / Math.max(1, answered);
    double urgentRate = sentUrgent * 1e3 / tookMs;
    urgentPeak *= Math.pow(PEAK_FADE, (double) tookMs / PERIOD_MS);
    if (throttled >= THROTTLED_COUNT && share > THROTTLED_SHARE) {
      cut(share, urgentRate, sentBackground * 1e3 / tookMs);
    } else if (loop.nowMs() - settledMs >= PERIOD_MS
        && (throttled == 0 || answered * THROTTLED_SHARE >= 1)) {
      urgentPeak = Math.max(urgentPeak, urgentRate);
      rise(tookMs / PERIOD_MS);
    }
    periodStartMs = loop.nowMs();
    sentUrgent = 0;
    sentBackground = 0;
    answered = 0;
    throttled = 0;
  }

  private void cut(double share, double urgentRate, double backgroundRate) {
    settledMs = loop.nowMs() + PERIOD_MS;
    calmPeriods = 0;
    double taken = (1 - share) * (urgentRate + backgroundRate);
    double floor = Math.max(BACKGROUND_FLOOR, BACKGROUND_PER_URGENT * urgentRate);
    background.setRate(Math.max(floor, DEEP_CUT * (taken - urgentRate)));
    if (taken > urgentRate || loop.nowMs() < liftedUntilMs) {
      return;
    }
    if (urgentCuts == 0 || share <= shareBeforeCuts / 2) {
      urgentCuts = 0;
      shareBeforeCuts = share;
      rateBeforeCuts = urgentRate;
    }
    double least = Math.max(URGENT_FLOOR, Math.min(urgentPeak, urgent.rate()) / 2);
    if (urgentCuts < 2 || urgent.rate() > Math.max(URGENT_FLOOR, FUTILE_RATE * rateBeforeCuts)) {
      double left = taken - Math.min(floor, backgroundRate);
      urgent.setRate(Math.max(least, urgentCuts++ == 0 ? left : DEEP_CUT * left));
    } else {
      urgentCuts = 0;
      urgent.setRate(UNLIMITED);
      liftedUntilMs = loop.nowMs() + LIFTED_MS;
    }
  }

  /** A rate rises only while it holds requests back, as nothing else shows that it is safe. */
  private void rise(long periods) {
    double factor = 1 + Math.min(MAX_RISE, FIRST_RISE * Math.pow(2, (double) calmPeriods));
    urgentCuts = 0;
    calmPeriods += periods;
    if (urgent.waitedSince(periodStartMs)) {
      urgent.setRate(Math.max(urgent.rate() * factor, (urgent.rate() + urgentPeak) / 2));
    } else if (calmPeriods >= CALM_PERIODS) {
      urgent.setRate(UNLIMITED);
    }
    if (background.waitedSince(periodStartMs)) {
      background.setRate(background.rate() * factor);
    }
    if (calmPeriods >= CALM_PERIODS) {
      background.setRate(Math.max(BACKGROUND_START, background.rate()));
    }
  }
}
