/**
 * Takes each request to its bucket's owner. Start at {@code Router}.
 *
 * <p>A share goes straight into the log if this node owns its bucket, and otherwise along a {@code
 * Route}. A node that is short of room tells the sender to connect to the owner instead.
 *
 * <p><b>Handoffs.</b> A route holds shares and asks for up to 6 s while it looks for the new owner.
 * The node polls the silent owner's record, once for all its buckets, and the buckets' own records
 * when that is frozen. A new owner knows no tickets, so the first node drops a share's condition
 * once it has seen the share before it acknowledged.
 *
 * <p><b>Network partitions.</b> While an owner is alive but does not answer this node, shares and
 * answers travel through the store as {@code Letter}s. A node polls its <i>bell</i>, one small
 * object, and lists its letters only for a few seconds after that has changed. The sender keeps
 * trying the direct way, and goes back to it once it answers.
 */
package dev.firth.cluster.routing;
