/**
 * Turns durable rows into Parquet files, offers them to the committer, and limits how much is
 * unflushed. Start at {@code TableFlusher}.
 *
 * <p><b>Ticks.</b> Every owner of a table cuts a flush on the table's tick, with one file for each
 * partition. A flush is cut early when it is large or the node is short of room, and then waits for
 * its tick to be offered. A node with more than 16 active tables skips every other tick of a table
 * that starts on one node and takes under 1 MB/s. A flush claims that its buckets have no other
 * rows up to its time, so it is offered only with a {@code LiveProof}.
 *
 * <p><b>Flow control.</b> A share is a <i>debt</i> from when it is logged until it is in an
 * uploaded file. A node may owe what it has lately paid, within its memory, and that {@code Window}
 * shrinks while its log queues. So it takes only what it can commit in time, whether its CPU, its
 * link or the store is the limit. Files and commits have windows of their own. Debts are paid
 * first: heartbeats, commits and takeovers have the highest thread priority, flushes go by
 * deadline, new writes come next, and upkeep is last.
 *
 * <p><b>Stuck tables.</b> A table is stuck while it is damaged, while one of its bundles has been
 * undecided for 4 s, or while the store takes none of its files ({@code UnwritableTables}). It
 * takes no writes, and nothing else waits for it:
 *
 * <ul>
 *   <li>Its flushes leave the node's windows, and do not count against the node's health. One that
 *       has failed is written again from the log.
 *   <li>The node's holdings name the segments with its rows, and the rest of the log is trimmed.
 *   <li>Its buckets are not chosen for moves.
 *   <li>If its owner dies, that incarnation stays frozen on the roster until the table is rescued.
 *       After 15 s its first heir does its upkeep.
 * </ul>
 */
package dev.firth.cluster.flush;
