package dev.firth.kafka.group;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps a commit that its client has given up on from undoing a later one.
 *
 * <p>Commits have no sequence numbers, but none was sent before its connection was opened. So a
 * commit may lower an offset only if its connection was opened after all that its client has
 * committed over others. Nor may any commit follow a rewind that is newer than its connection. A
 * client that means such a commit connects again, and repeats it.
 *
 * <p>Times are those of the coordinator's monotonic clock.
 */
final class CommitOrder {
  static final long NEVER = Long.MIN_VALUE;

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

  /** The offsets that the group was loaded with were committed by {@code storedMs}. */
  CommitOrder(long storedMs) {
    stored = new Last(new Sender.Link("", 0, NEVER), storedMs, storedMs, NEVER);
  }

  /**
   * Notes a commit, or throws if it may be late.
   *
   * @param lowers for each client that it counts for, whether it lowers an offset
   */
  void admit(Sender.Link link, Map<Client, Boolean> lowers, long nowMs) {
    Map<Client, Last> admitted = new HashMap<>();
    lowers.forEach(
        (client, rewinds) ->
            admitted.put(client, follow(last.getOrDefault(client, stored), link, rewinds, nowMs)));
    last.putAll(admitted);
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
