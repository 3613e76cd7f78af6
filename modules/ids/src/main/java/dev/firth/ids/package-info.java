/**
 * Remembers every write ID for the life of its table, as a log-structured merge tree on the store.
 * Start at {@code WriteIds}.
 *
 * <p>A bucket keeps each ID that is at home in it or gave it rows. Only the home is asked whether
 * an ID is new. The others keep it to answer repeats with their offsets.
 *
 * <p>IDs lie on the store as {@code SortedRun}s, which the node merges in the background. In memory
 * it keeps a {@code Filter} for each block, with every writer's highest number, so a new ID needs
 * no read. A write waits for one read if its ID is an old duplicate, has a lower number than its
 * writer has already stored, or is the one free-form ID in ten thousand that passes a filter by
 * chance. When filters outgrow their budget some are dropped, and the IDs that they covered wait
 * for a read too.
 *
 * <p>A <i>digest</i> is a 64-bit hash of a write's rows, which tells a retry from other rows under
 * the same ID. For about a minute a node knows a write's offset and digest. Older digests lie only
 * on the store, in runs of their own. Only an ID that comes back reads them, which takes two more
 * trips.
 */
package dev.firth.ids;
