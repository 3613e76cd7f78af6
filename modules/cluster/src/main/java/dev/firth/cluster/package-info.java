/**
 * The write path and failover. Read docs/architecture.md first, which defines the terms.
 *
 * <p>{@code Cluster} lives as long as the process. {@code Incarnation} holds all state that a fence
 * makes worthless, so a node rejoins by starting a new one. Writes enter through {@code Writes}.
 *
 * <p>Each subpackage uses only those after it: {@code follow}, {@code routing}, {@code
 * tablechange}, {@code recovery}, {@code bundle}, {@code move}, {@code checkpoint}, {@code
 * directory}, {@code placement}, {@code ingest}, {@code flush}, {@code membership}, {@code time}
 * and {@code log}.
 *
 * <p>Deadlines are in {@code Timing} (failure detection and commits), {@code Timeouts} (senders)
 * and {@code FlowLimits} (flow control).
 */
package dev.firth.cluster;
