package dev.firth.tables.head;

import dev.firth.tables.Head;
import dev.firth.wire.TableRef;

/**
 * Leads the collector to a head that may ask for a table's files to be deleted. It is stored before
 * the swap that drops the table, and that swap may lose, so only the head has a say.
 *
 * @param deadline the counter of that swap's head
 * @param id its key in {@link Head#purges}
 * @param seen whether it was stored after the drop, so that the grace period runs from its time
 */
public record Purge(int format, TableRef table, long deadline, String id, boolean seen) {
  private static final int FORMAT = 2;

  public static Purge of(TableRef table, long deadline, String id) {
    return new Purge(FORMAT, table, deadline, id, false);
  }

  public Purge asSeen() {
    return new Purge(FORMAT, table, deadline, id, true);
  }

  /** Whether a head that has reached the deadline asks for this very purge. */
  public boolean standsIn(Head head) {
    return head.purges().containsKey(id);
  }
}
