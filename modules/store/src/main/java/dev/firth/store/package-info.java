/**
 * The object store. {@code Store} makes single attempts, and protocol code uses it through {@code
 * Storage}, which adds retries, hedging, checksums and a budget.
 *
 * <p><b>Hedging.</b> A slow request is sent again while it is still out, within the budget of
 * {@code Hedges}.
 *
 * <p><b>Throttling.</b> Each node has a {@code RequestBudget} for reads and one for writes.
 * Heartbeats, logs and reads of records never wait. Commits and takeovers, flushes and readers'
 * files follow in that order, and are limited only while the store throttles. Upkeep, imports'
 * copies and clean-up are always paced, and back off first.
 *
 * <p><b>Damage.</b> A read throws {@code DamagedException} if it fails its checksum, finds a
 * never-deleted key missing, or finds a counter below one seen before it began. So the code that
 * made it writes and deletes nothing. {@code Damage} then stops the table's writes, has swaps of
 * the object refused, and repeats the read every second until it passes. A node whose own last
 * heartbeat is not on the store stays out of the cluster, and swaps and deletes nothing more.
 *
 * <p><b>What is required.</b> Atomic conditional puts, and consistent reads and lists, which {@code
 * StoreProbe} tests before a node starts. Nothing relies on conditional deletes, or on {@code
 * If-Match} for a missing key.
 */
package dev.firth.store;
