package dev.firth.kafka.group;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit that its client has given up on from undoing a later one.
 *
 * <p>Commits have no sequence numbers, but none was sent before its connection was opened. So a
 * commit may lower an offset only if its connection was opened after all that its client has
 * committed over others. Nor may any commit follow a rewind or a deletion that is newer than its
 * connection. A client that means such a commit connects again, and repeats it.
 *
 * <p>Times are those of the coordinator's monotonic clock.
 */
final class CommitOrder {
  static final long NEVER = Long.MIN_VALUE;

  /** How far the time of day may be ahead of that of the node which last wrote the record. */
  private static final long CLOCK_ERROR_MS = 60_000;

  private static final Sender.Link NO_LINK = new Sender.Link("", 0, NEVER);

  /** A member, or else all the clients that are no members and commit in one partition. */
  record Client(String memberId, String table, int partition) {
    static Client of(String memberId, String table, int partition) {
      return memberId.isEmpty() ? new Client("", table, partition) : new Client(memberId, "", 0);
    }
  }

  /**
   * A client's last commit.
   *
   * @param elsewhereMs when it last committed over another connection
   */
  private record Last(Sender.Link link, long atMs, long elsewhereMs, long rewoundMs) {}

  private final Map<Client, Last> last = new HashMap<>();
  private final Last stored;

  private final LongSupplier wallMs;
  private Last deletion = new Last(NO_LINK, NEVER, NEVER, NEVER);
  private @Nullable Long rewoundWallMs;

  /**
   * Goes on from a record that has just been loaded. A correction of the time of day falsifies
   * ages, so nothing counts as older than the last one, which was {@code steadyForMs} ago.
   */
  CommitOrder(GroupRecord record, long nowMs, LongSupplier wallMs, long steadyForMs) {
    this.wallMs = wallMs;
    rewoundWallMs = record.state().rewoundMs();
    LongUnaryOperator latest =
        ms -> nowMs - Math.clamp(wallMs.getAsLong() - ms - CLOCK_ERROR_MS, 0, steadyForMs);
    long storedMs = latest.applyAsLong(record.writtenMs());
    stored =
        new Last(
            NO_LINK,
            storedMs,
            storedMs,
            rewoundWallMs == null ? NEVER : latest.applyAsLong(rewoundWallMs));
  }

  /** See {@link GroupRecord.State#rewoundMs}. */
  @Nullable Long save() {
    return rewoundWallMs;
  }

  /**
   * Notes a commit, or throws if it may be late.
   *
   * @param lowers for each client that it counts for, whether it lowers an offset
   */
  void admit(Sender.Link link, Map<Client, Boolean> lowers, long nowMs) {
    var _ = follow(deletion, link, false, nowMs);
    Map<Client, Last> admitted = new HashMap<>();
    lowers.forEach(
        (client, rewinds) ->
            admitted.put(client, follow(last.getOrDefault(client, stored), link, rewinds, nowMs)));
    last.putAll(admitted);
    if (lowers.containsValue(true)) {
      rewoundWallMs = wallMs.getAsLong();
    }
  }

  /** Notes that offsets have been deleted, which no earlier commit may bring back. */
  void deleted(Sender.Link link, long nowMs) {
    deletion = new Last(link, nowMs, nowMs, nowMs);
    rewoundWallMs = wallMs.getAsLong();
  }

  void forget(Predicate<Client> gone) {
    last.keySet().removeIf(gone);
  }

  private static Last follow(Last before, Sender.Link link, boolean rewinds, long nowMs) {
    boolean inOrder = link.follows(before.link());
    long elsewhereMs = inOrder ? before.elsewhereMs() : before.atMs();
    if ((rewinds && link.openedMs() <= elsewhereMs)
        || (!inOrder && link.openedMs() <= before.rewoundMs())) {
      throw new StaleConnectionException();
    }
    return new Last(link, nowMs, elsewhereMs, rewinds ? nowMs : before.rewoundMs());
  }
}
