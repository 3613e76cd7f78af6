package dev.firth.tables.head;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.Snapshot;

/**
 * Keeps compaction and retention from taking files that an engine's statement may be rewriting, as
 * that statement would then fail. It is only advice: when it ends too soon, the statement is
 * refused and no row is wrong.
 *
 * <p>Any load may begin a statement, so loads get brief holds. Those come out of a budget, so that
 * an engine which polls leaves compaction most of the time.
 *
 * @param untilMs when it ends
 * @param repaidMs when the budget will be whole again
 * @param plans the last statement of each of a few applications, the latest last
 */
public record RewriteHold(
    long untilMs, long repaidMs, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Plan> plans) {
  public static final RewriteHold NONE = new RewriteHold(0, 0, List.of());

  public static final long LONGEST_MS = 3_600_000;

  /** Brief holds may take one part in so many of the time. */
  private static final int ONE_IN = 5;

  /** And so many of them may come in a row. */
  private static final int IN_A_ROW = 10;

  private static final int MAX_PLANS = 8;

  /** An application has chosen the files of a statement, from versions up to this one. */
  public record Plan(String application, long sequence) {
    boolean isOf(Snapshot snapshot) {
      return snapshot.summary() != null
          && application.equals(snapshot.summary().get(CatalogProperties.APP_ID));
    }
  }

  public RewriteHold {
    plans = requireNonNullElse(plans, List.of());
  }

  /** A hold that would last longer than any can was set by a clock that has since been put back. */
  public long leftMs(long nowMs) {
    long leftMs = untilMs - nowMs;
    return leftMs < 0 || leftMs > 2 * LONGEST_MS ? 0 : leftMs;
  }

  /** With a brief hold of this length, unless half of one is left or the budget is spent. */
  public RewriteHold withBrief(long nowMs, long ms) {
    long owedMs = Math.clamp(repaidMs - nowMs, 0, 2 * LONGEST_MS);
    long leftMs = leftMs(nowMs);
    return leftMs >= ms / 2 || owedMs > IN_A_ROW * ONE_IN * ms
        ? this
        : new RewriteHold(nowMs + ms, nowMs + owedMs + ONE_IN * (ms - leftMs), plans);
  }

  /** With a hold for a statement that is known to be under way. */
  public RewriteHold withStatement(long nowMs, long ms) {
    return leftMs(nowMs) >= ms / 2 ? this : new RewriteHold(nowMs + ms, repaidMs, plans);
  }

  public RewriteHold ended() {
    return new RewriteHold(0, repaidMs, plans);
  }

  public RewriteHold withPlan(String application, long sequence) {
    List<Plan> next = new ArrayList<>(plans);
    next.removeIf(plan -> plan.application().equals(application));
    next.add(new Plan(application, sequence));
    return new RewriteHold(
        untilMs, repaidMs, next.stream().skip(Math.max(0, next.size() - MAX_PLANS)).toList());
  }

  /** A plan that has been committed must not vouch for another statement of its application. */
  public RewriteHold withoutPlansOf(List<Snapshot> committed) {
    return new RewriteHold(
        untilMs,
        repaidMs,
        plans.stream().filter(plan -> committed.stream().noneMatch(plan::isOf)).toList());
  }

  /** The version at which a snapshot's application last planned a statement, or 0. */
  public long plannedAt(Snapshot snapshot) {
    return plans.stream()
        .filter(plan -> plan.isOf(snapshot))
        .mapToLong(Plan::sequence)
        .findAny()
        .orElse(0);
  }

  public boolean isOfLastPlanner(Snapshot snapshot) {
    return !plans.isEmpty() && plans.getLast().isOf(snapshot);
  }
}
