/**
 * Stores and serves the table of each key's latest row, which lies in its source's folder and head.
 * Start at {@code LatestTables}. Upkeep computes the rows, in {@code dev.firth.erasure}.
 *
 * <p>A version's objects are named as a commit's metadata is, with a deadline. So the collector
 * finds those that were replaced or never committed, and an erasure waits until they are gone.
 */
package dev.firth.tables.latest;
