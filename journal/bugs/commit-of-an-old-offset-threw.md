# Java's commit of a dropped table's offset threw an exception that nobody catches

**Found by** the test of the Kafka fixes. After a table was made again, `commitSync` threw a bare `KafkaException`. Release 0.4.0 gave `CommitFailedException`, which programs expect after a rebalance.

**Cause:** [the fix for old offsets](old-offsets-in-a-new-table.md) answered with `OFFSET_OUT_OF_RANGE`, which no Kafka broker gives for a commit.

**Fix:** a member gets `ILLEGAL_GENERATION` under the `classic` protocol, and `UNKNOWN_MEMBER_ID` under `consumer`, for that partition alone. The coordinator evicts nobody. A client that is no member, such as a tool, still gets `OFFSET_OUT_OF_RANGE`.

I built none of the other options. `UNKNOWN_MEMBER_ID` would make a `classic` member drop its ID, which then holds up the rebalance. Java retries `STALE_MEMBER_EPOCH` before it gives up a partition. A success would claim an offset that was not stored.

**Cost:** a `classic` member joins again, and goes back to its last commit in its other tables too.

**Test:** `ReusedNameTest.aMembersCommitOfAnOldOffsetFailsAsAfterARebalance`.
