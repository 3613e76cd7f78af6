package dev.firth.cluster.membership;

import static java.util.Objects.requireNonNullElse;

import dev.firth.cluster.Usage;
import dev.firth.cluster.time.ClusterClock;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a heartbeat says of its node.
 *
 * @param position the end of the log's durable prefix; once retired, the slot of the seal
 * @param replayStart the first segment whose rows or write IDs are not yet safe elsewhere
 * @param holdings the key of the object that lists the node's buckets and their write IDs
 * @param load the work that the node's buckets bring, in bytes a second or their equivalent
 * @param usage tells how much load the node could carry
 * @param heirsBusy how busy each of its heirs was, in percent and by ID. The heirs share out a
 *     takeover by these figures, since all of them see the same.
 * @param clock the latest setting that it knows, for watchers that its probes do not reach
 * @param clockBaseMs the base of its clock when the heartbeat was sent, for the same watchers
 * @param decisions the outcomes of the bundles that the node coordinates
 */
public record Progress(
    long position,
    long replayStart,
    @Nullable String holdings,
    long load,
    Usage usage,
    boolean draining,
    Map<String, Integer> heirsBusy,
    ClusterClock.@Nullable Setting clock,
    @Nullable Long clockBaseMs,
    Decisions decisions) {
  public static final Progress START =
      new Progress(0, 0, null, 0, Usage.NONE, false, Map.of(), null, null, Decisions.NONE);

  /** A record of an earlier format may lack some of these. */
  public Progress {
    usage = requireNonNullElse(usage, Usage.NONE);
    heirsBusy = requireNonNullElse(heirsBusy, Map.of());
    decisions = requireNonNullElse(decisions, Decisions.NONE);
  }

  public Progress reaching(long slot) {
    return new Progress(
        Math.max(position, slot),
        replayStart,
        holdings,
        load,
        usage,
        draining,
        heirsBusy,
        clock,
        clockBaseMs,
        decisions);
  }

  Progress asDraining() {
    return new Progress(
        position,
        replayStart,
        holdings,
        load,
        usage,
        true,
        heirsBusy,
        clock,
        clockBaseMs,
        decisions);
  }

  Progress withHeirs(Map<String, Integer> busy) {
    return new Progress(
        position,
        replayStart,
        holdings,
        load,
        usage,
        draining,
        busy,
        clock,
        clockBaseMs,
        decisions);
  }

  /** Whether the heartbeat that carried this is known to be older than a time of day. */
  public boolean wasSentBefore(long wallMs) {
    return clock != null
        && clockBaseMs != null
        && clockBaseMs + clock.offsetAt(clockBaseMs) < wallMs;
  }

  Progress withClock(ClusterClock.Time time) {
    return new Progress(
        position,
        replayStart,
        holdings,
        load,
        usage,
        draining,
        heirsBusy,
        time.setting(),
        time.baseMs(),
        decisions);
  }

  /** What is left to say of an incarnation whose log ends at this slot, and is no longer needed. */
  public static Progress retired(long end) {
    return retired(end, Decisions.NONE);
  }

  /** For an incarnation that has no verdict, and whose record must go on giving its decisions. */
  public static Progress retired(long end, Decisions decisions) {
    return new Progress(end, end, null, 0, Usage.NONE, false, Map.of(), null, null, decisions);
  }
}
