/**
 * Compaction, retention, erasure and the search for orphaned files. Start at {@code Upkeep}.
 *
 * <p>Each table has one node that <i>tends</i> it, chosen by rendezvous hashing of its name. Two
 * nodes that tend one table only waste work.
 *
 * <p>The tender only plans compaction: a {@code Survey} finds small files, {@code Tiers} chooses
 * which to merge, and a {@code Dispatcher} hands batches to nodes with room, spares first. Each
 * {@code Worker} commits its own batch. If one fails, its files are planned again.
 *
 * <p>{@code Orphans} lists a table's new files two minutes after they were named, and again 25
 * hours later. A file is suspect once the incarnation in its name has retired.
 */
package dev.firth.upkeep;
