package dev.firth.tables.head;

import dev.firth.wire.TableRef;
import org.jspecify.annotations.Nullable;

/**
 * A request to delete a table's files, stored before the swap that drops it.
 *
 * @param deadline the counter of that swap's head. If the table outlives it, the swap lost.
 * @param dueMs when the grace period ends; null until the collector has seen the table gone
 */
public record Purge(int format, TableRef table, long deadline, @Nullable Long dueMs) {
  public static final int FORMAT = 1;
}
