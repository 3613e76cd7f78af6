# Lookups of unknown topics took every connection to the store

**Found by** the test of floods. 0.4.0 has it too. Fifteen connections sent DescribeConfigs for 2,000 unknown topics each, for 20 s. No write to another table was acknowledged until the test gave up, 35 s after they had left.
With 120 connections and a stalled store, Fetch made writes wait 32 s and Metadata 21 s, each in one run.

**Cause:** each name costs a read of a head. Those reads share the pool of 1,024 connections with the log, and nothing limited them across requests.

**Fix:** every call that names topics looks them up through `TableLookups`. That includes Produce and the calls of groups, which had the same fault. A node looks up 256 tables at once, and 64 for each connection. Connections take turns, and a lookup whose turn does not come in time fails with an error that clients retry.

| Earlier version | What was wrong |
|---|---|
| One queue for all, built for DescribeConfigs | Ordinary clients would wait behind a flood. Fetch's lookups outlive their request, so the queue had no bound. |
| A connection's limit counts lookups, not tables | Pipelined commits of one table no longer shared their swaps. `CommittedOffsetsTest` caught that. |

In one run each with a stall, writes then waited 0.9 s beside the flood of Fetch, and 1.7 s beside that of DescribeConfigs.

Beside the flood of Metadata they waited 21 s and 24 s, as long as before. That had [another cause](wide-kafka-requests-filled-the-heap.md).

**Cost:** 2,000 topics take 32 rounds of reads. A request with a connection's first batch for a partition makes one more trip to the loop.

**Tests:** `WideRequestsTest.lookupsLeaveConnectionsToTheStoreForTheLog` for seven calls, and `TableLookupsTest` for the turns.
