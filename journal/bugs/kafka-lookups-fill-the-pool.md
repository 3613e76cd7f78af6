# Lookups of unknown topics took every connection to the store

**Found by** the test of floods. 0.4.0 has it too. Fifteen connections sent DescribeConfigs for 2,000 unknown topics each, for 20 s. No write to another table was acknowledged until the test gave up, 35 s after they had left.
With 120 connections and a stalled store, Fetch made writes wait 32 s and Metadata 21 s, each in one run.

**Cause:** each name costs a read of a head. Those reads share the pool of 1,024 connections with the log, and nothing limited them across requests.

## Fixed for DescribeConfigs

All of a node's DescribeConfigs share one gate of 64 lookups. In one run of the same flood, writes waited 0.3 s.

**Cost:** 2,000 topics take 32 rounds of reads, and a tool's request waits behind those of others. A waiting request keeps its memory for that long.

**Test:** `WideRequestsTest.describeConfigsReadsFewTablesAtOnce`, which counted 2,000 reads before the fix.

## Open for Fetch and Metadata

No fix was tried. With the same gate, ordinary clients would wait behind a flood. Fetch's lookups also outlive their request, so their queue would need a bound, and Metadata's deadline of 3 s would pass in the queue.
They need turns by connection. By the code, ListOffsets and OffsetForLeaderEpoch have no gate either.

**Tests, expected to fail:** `WideRequestsTest.fetchesLeaveConnectionsToTheStoreForTheLog` and `metadataLeavesConnectionsToTheStoreForTheLog`. Each counts 1,024 unanswered reads.
