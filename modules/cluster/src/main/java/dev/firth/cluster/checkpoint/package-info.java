/**
 * Keeps logs short, so that a takeover reads only a few seconds of one, however old its buckets
 * are.
 *
 * <p>Every 4 s the {@code Checkpointer} stores the new write IDs of all the node's buckets in one
 * pack, and names the result in the node's {@code Holdings}. A segment can go once its IDs are
 * stored and its rows committed.
 *
 * <p>One node runs the {@code IdCollector}, at least every 10 minutes and after takeovers.
 */
package dev.firth.cluster.checkpoint;
