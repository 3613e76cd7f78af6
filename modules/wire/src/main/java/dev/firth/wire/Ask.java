package dev.firth.wire;

/**
 * A sender's request for room, made before it sends the shares that it has for one bucket. What
 * queues at a full node is then a few numbers, and the rows wait with their senders.
 *
 * @param bytes the rows of all the shares that wait
 * @param firstBytes the rows of the first, which is the least that a grant can be used for
 * @param waitedMs the age of the first, by which a bucket's senders take their turns
 */
public record Ask(
    TableRef table, int bucket, int shares, long bytes, int firstBytes, long waitedMs) {}
