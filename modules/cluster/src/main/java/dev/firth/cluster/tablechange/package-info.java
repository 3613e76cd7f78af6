/**
 * Carries a change of a table through to the owners of its buckets.
 *
 * <p><b>Revisions.</b> A table's revision rises with each change of its schema, partition spec or
 * rules for senders. The change is answered once every owner has read the head. The node that made
 * it may die first, so any other node tells the owners before it shows the revision to anyone
 * ({@code Announcements}). It waits 10 s at most, since an owner that has seen no head for so long
 * reads one before it takes rows.
 *
 * <p><b>Doubling.</b> A first swap of the head begins it. Each bucket is closed as in a planned
 * move, but to no owner, and its upper half gets a copy of its record, and so its write IDs. A
 * second swap doubles the head's offsets, and only then does any writer learn the new N. So a share
 * may have been split under an old N, which its owner sees from its keys, but never under a later
 * one. Any node that meets a doubling repeats these steps until it is over.
 *
 * <p>A drop that keeps its files is a doubling whose second swap leaves a tombstone.
 */
package dev.firth.cluster.tablechange;
