/**
 * The write-ahead log: {@code LogWriter} appends to this node's, and {@code DeadLog} reads and
 * seals another's.
 *
 * <p>One segment carries the shares of all the node's buckets. It closes after 60 ms, and always at
 * 8 MiB. Where that saves many puts or scarce CPU, it stays open for up to 240 ms while an earlier
 * one is on its way. Up to 24 puts are in flight at once, and later segments queue. Only the
 * unbroken prefix is acknowledged. So one slow key would delay every write, which {@code SlowSlots}
 * avoids by filling such slots early with empty segments.
 *
 * <p>A segment's tables are stored smallest first, so that an heir reads all the small ones in one
 * request. An heir reads any log in bounded memory: 256 slots at a time, within one {@code
 * ReplayMemory} for all logs.
 */
package dev.firth.cluster.log;
