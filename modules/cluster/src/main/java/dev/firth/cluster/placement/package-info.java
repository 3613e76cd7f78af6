/**
 * Decides which node should own each bucket. This is advice, on which no safety rests.
 *
 * <p>A table of fewer than 16 buckets starts on one node. A larger one is spread, with the
 * same-numbered buckets of all tables together as a <i>group</i>, so that a robot's one connection
 * reaches the owner of most of its bytes. However large the cluster, new tables start on the same
 * 64 nodes, or on one for each bucket of a larger table.
 *
 * <p>A bucket's <i>load</i> is what its writers offer, and a node's <i>room</i> follows from how
 * much of its machine its load takes. Whoever places buckets first reserves room for them ({@code
 * Offers}). Owners are filled to 60% before a spare gets anything. A node gives buckets away when
 * it is:
 *
 * <ul>
 *   <li>Dead or draining: everything, each group in as few pieces as fit.
 *   <li>Over 90% full, or its backlog is not shrinking: its excess, at once.
 *   <li>Over 80% full and clearly fuller than others: its excess, when things are calm. With up to
 *       eight nodes, being clearly fuller is enough.
 *   <li>Under 20% full for five minutes: everything, if earlier nodes in a fixed order have ample
 *       room. The first eight stay in use.
 * </ul>
 *
 * <p>A node that has just been given load gets more only gradually, since its code may not be
 * compiled yet. One that has stood still for the store moves nothing for 15 s.
 *
 * <p>{@code MinOwners} keeps a table spread, and {@code LightTables} gathers one that is not worth
 * spreading. A hot bucket that fits nowhere goes to a fast machine, which passes its other buckets
 * on and may have other nodes write its flushes.
 */
package dev.firth.cluster.placement;
