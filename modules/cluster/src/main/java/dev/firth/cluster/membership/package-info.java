/**
 * Membership and failure detection. {@code Health} alone says whether a node is well, for routing,
 * commits, placement and takeover.
 *
 * <p>An owner swaps its {@code NodeRecord} every 0.4 s, on a thread and connections of their own. A
 * spare does so every 4 s. Each node probes its four predecessors in ID order five times a second,
 * and reads the store only about one whose answers show no life. It looks further back only when
 * those fall silent. So any number may die together, and a node's work does not grow with the
 * cluster.
 *
 * <p>A node is replaced when it is:
 *
 * <ul>
 *   <li><b>Gone:</b> it answered a moment ago, and its address now refuses connections.
 *   <li><b>Silent:</b> its record has not changed for 1.5 s, while the watcher's own heartbeats
 *       land. A node that answers probes gets 4 s more, once, if it is a spare or the store is
 *       losing many of the watcher's requests too.
 *   <li><b>Isolated:</b> it leaves requests unanswered, and up to six other nodes, its
 *       <i>witnesses</i>, all answer and cannot reach it.
 *   <li><b>Hindered,</b> by its own {@code SelfCheck}: it keeps stalling, its puts do not land, or
 *       it has committed nothing for 8 s, while half of its witnesses are well.
 *   <li><b>Cut from part of the store</b> that its witnesses can read ({@code StoreCheck}).
 * </ul>
 *
 * <p>A node that is merely full is none of these, nor is any node when all are slow. While the
 * store loses, refuses or throttles requests at random, or a part of it is slow, no other node
 * would do better, so none gives way.
 *
 * <p>A replaced node rejoins after a {@code RejoinBackoff}. A node that starts freezes any earlier
 * process at its address.
 *
 * <p>The {@code Roster} is only advice, so failing to read it costs no bucket. Its changes spread
 * with the probes, which keeps the cluster's reads of it to a fixed rate.
 */
package dev.firth.cluster.membership;
