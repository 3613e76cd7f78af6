package dev.firth.cluster.membership;

import dev.firth.cluster.Member;
import dev.firth.store.Stored;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one node has seen of another's record, timed on its own clock. */
public final class Watch {
  private final Member member;
  private @Nullable Stored<NodeRecord> record;
  private long changedMs;
  private long confirmedMs = Long.MIN_VALUE / 2;
  boolean reading;

  Watch(Member member) {
    this.member = member;
  }

  public Member member() {
    return member;
  }

  /** The newest record seen, once there is one. */
  public Optional<Stored<NodeRecord>> record() {
    return Optional.ofNullable(record);
  }

  public NodeRecord.State state() {
    return record == null ? NodeRecord.State.LIVE : record.value().state();
  }

  /** Takes in the answer to a request that was sent at one time and answered at another. */
  public void saw(Stored<NodeRecord> seen, long sentMs, long answeredMs) {
    if (record == null || seen.value().counter() > record.value().counter()) {
      record = seen;
      changedMs = answeredMs;
    }
    confirmedMs = Math.max(confirmedMs, sentMs);
  }

  /**
   * For how long reads that succeeded have shown no change, counting only the time during which the
   * watcher's own heartbeats landed.
   */
  long silenceMs(long watcherWellSinceMs) {
    return record == null ? 0 : confirmedMs - Math.max(changedMs, watcherWellSinceMs);
  }
}
