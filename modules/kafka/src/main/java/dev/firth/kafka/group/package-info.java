/**
 * Kafka's consumer groups, each stored as one object that names its coordinator.
 *
 * <p>Once that node is frozen, the first live one in an order computed from the group's ID takes
 * over with a swap.
 *
 * <p>The coordinator applies requests in memory. It answers each after a swap, or a read if nothing
 * has changed, that began after the request, and forgets the group if that finds another node's
 * record. So two coordinators are harmless. Only heartbeats that change nothing are answered from
 * memory.
 */
package dev.firth.kafka.group;
