package dev.firth.cluster.membership;

import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Probes.Outcome;
import dev.firth.runtime.Timing;
import dev.firth.store.Stored;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The evidence that one node has about another, timed on its own clock. */
public final class Watch {
  static final long NEVER = Long.MIN_VALUE / 2;

  private final Member member;
  private @Nullable Stored<NodeRecord> record;

  /** When it last showed life: by a new heartbeat or, if it is a spare, by an answer. */
  private long aliveMs = NEVER;

  /** When the last read of the store was sent that showed nothing newer. */
  private long confirmedMs = NEVER;

  /** When it last answered, and which heartbeat it then showed. */
  private long answeredMs = NEVER;

  private long answeredBeat;

  /** Whether it had any bucket by its last answer. */
  private boolean owns;

  /** Whether it then said that the store hears it. */
  boolean landing;

  /** When it was first found gone, since its last answer. */
  private long goneMs = NEVER;

  private int beatsSinceGone;
  private long logPosition;

  /** For its latest heartbeats, by counter, when the last read was sent that found each. */
  private final NavigableMap<Long, Long> lastReadMs = new TreeMap<>();

  /** Whether the last read of its record found that missing or corrupt. */
  boolean damaged;

  /** Whether it is near enough on the ring to be probed every round, and judged by its silence. */
  boolean near;

  /** When it last left a request unanswered, unless it has been reached since. */
  long doubtedMs = NEVER;

  /** When the present doubt began. */
  long firstDoubtedMs = NEVER;

  long nextReadMs = NEVER;
  long nextInquiryMs = NEVER;
  long nextWarningMs = NEVER;

  /** When the other heirs last said where its log ends; far in the future while they are asked. */
  long gatheredMs = NEVER;

  boolean reading;
  boolean probing;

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

  /** Takes in the store's answer to a request that was sent at one time and answered at another. */
  public void saw(Stored<NodeRecord> seen, long sentMs, long nowMs) {
    learn(seen, nowMs);
    confirmedMs = Math.max(confirmedMs, sentMs);
  }

  /** What its record says, with all that it has told of its log since. */
  public Progress progress() {
    return record().orElseThrow().value().progress().reaching(logPosition);
  }

  /** Answers with the furthest position so far. */
  long logReached(long position) {
    logPosition = Math.max(logPosition, position);
    return logPosition;
  }

  void probed(Outcome outcome, long nowMs) {
    if (outcome instanceof Outcome.Answered answer) {
      answeredMs = nowMs;
      answeredBeat = answer.record().value().counter();
      owns = answer.said().owns();
      landing = answer.said().landing();
      goneMs = NEVER;
      learn(answer.record(), nowMs);
      aliveMs = answer.said().quiet() ? nowMs : aliveMs;
    } else if (outcome instanceof Outcome.Gone && goneMs == NEVER) {
      goneMs = nowMs;
      beatsSinceGone = 0;
    }
  }

  /**
   * Notes a read of its record, and gives a moment after which that heartbeat was surely sent. Only
   * one is on its way at a time, so it was sent after any read that found the last but one.
   */
  long sentAfterMs(NodeRecord seen, long readSentMs) {
    lastReadMs.put(seen.counter(), readSentMs);
    NavigableMap<Long, Long> earlier = lastReadMs.headMap(seen.counter() - 2, true);
    long afterMs = earlier.isEmpty() ? NEVER : earlier.lastEntry().getValue();
    earlier.clear();
    // A frozen record only repeats what the last heartbeat said.
    return seen.state() == NodeRecord.State.LIVE ? afterMs : NEVER;
  }

  /** Whether its answers show that it is alive, so that the store need not be read. */
  boolean vouchesForItself(long nowMs) {
    return state() == NodeRecord.State.LIVE
        && goneMs == NEVER
        && nowMs - answeredMs < 3 * Timing.TRIP_MS / 2
        && nowMs - aliveMs < Timing.LATE_MS;
  }

  /**
   * Whether its address says that it is gone, and its record does not deny that. One heartbeat may
   * have landed unseen and another been on its way, but a third means that the network has lied.
   */
  boolean seemsGone() {
    return goneMs != NEVER && beatsSinceGone < 3;
  }

  /**
   * Whether it went from answering to gone. An address that has never answered may only be shut to
   * this node, which must not depose one incarnation after another for that.
   */
  public boolean died() {
    return seemsGone() && goneMs - answeredMs < Timing.SILENT_MS;
  }

  /** Whether nothing can show it to be alive, as it does not answer and its record is damaged. */
  boolean untraceable(long nowMs) {
    return damaged && nowMs - Math.max(answeredMs, aliveMs) >= Timing.SILENT_MS;
  }

  boolean answers(long nowMs) {
    return nowMs - answeredMs < Timing.BEAT_MS;
  }

  boolean owns() {
    return owns;
  }

  long aliveMs() {
    return aliveMs;
  }

  /** For how long reads of the store have shown no change, counting from no earlier than given. */
  long silenceMs(long fromMs) {
    return record == null || !near ? 0 : confirmedMs - Math.max(aliveMs, fromMs);
  }

  /**
   * For how long an owner has been stopped, or 0 if it may be running. One heartbeat can land after
   * a node has stopped, so that shows no later life than its last answer. A recent read is enough,
   * as a freeze fails by itself if another has landed since.
   */
  long stoppedMs(long fromMs, long nowMs) {
    boolean stopped =
        near
            && owns
            && record != null
            && record.value().counter() <= answeredBeat + 1
            && nowMs - confirmedMs <= Timing.BEAT_MS
            && nowMs - answeredMs > Timing.LATE_MS + Timing.TRIP_MS;
    return stopped ? nowMs - Math.max(answeredMs, fromMs) : 0;
  }

  private void learn(Stored<NodeRecord> seen, long nowMs) {
    if (record == null || seen.value().counter() > record.value().counter()) {
      record = seen;
      aliveMs = nowMs;
      beatsSinceGone++;
      damaged = false;
    }
  }
}
