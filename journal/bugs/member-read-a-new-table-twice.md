# A member read a re-created table twice

**Found by** a rerun of [the case of old offsets](old-offsets-in-a-new-table.md) after its fix. Under the `consumer` protocol, a member that never commits got all 300 new rows twice, in one of two runs.

**Cause:** clients fetch by name, so the member read the new table up to 10 s before its coordinator looked it up. The coordinator then took the old table's partitions away, and gave the new one's in a second step. Between the two, the client forgot its position.

**Fix:** a member inherits the same partitions of the new table, and one assignment swaps the old for the new. It is safe to keep a position, since an old table's is out of range.
Looking tables up more often would only have narrowed the gap, and was not built.

**Cost:** none. A partition that moves to another member starts at its last commit, as in any rebalance.

**Test:** `ConsumerProtocolTest.aMemberKeepsItsPartitionsWhenTheTableIsMadeAgain`. In three runs with stock clients, no member got a row twice.
