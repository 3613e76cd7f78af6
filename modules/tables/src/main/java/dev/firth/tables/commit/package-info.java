/**
 * Changes a table by swapping its head. Start at {@code Committer}.
 *
 * <p>The head names the table's committer, and every change goes to that node: flushes, imports,
 * compactions and engines' commits. The offsets in the head make two committers harmless, and the
 * name keeps them rare.
 *
 * <p><b>Cuts.</b> The committer makes a version when it has heard of every bucket up to a tick
 * ({@code Cuts}). Owners with rows send them unasked, and it asks the others where their buckets
 * end ({@code Stragglers}). For a move or a late rescue it asks all owners for a cut between two
 * ticks. When rows are overdue, it flushes them from the logs of {@code SilentOwners} itself,
 * unless it is full or over four owners seem silent.
 *
 * <p><b>Succession.</b> When the committer is gone, silent, or 1.5 s into one swap, senders go to
 * the first of the {@code Candidates} that answers and has room. That node reads what a commit
 * needs, and names itself in the head unless the head has moved meanwhile. So a committer is
 * replaced only by a node that would do better. In a cluster of up to 16 nodes the successor's
 * first swap carries a version, if it has one within 3 s. In a larger one it swaps at once, to stop
 * its rivals. A node that owns every bucket takes the role at once, and a committer that is full
 * hands it on.
 */
package dev.firth.tables.commit;
