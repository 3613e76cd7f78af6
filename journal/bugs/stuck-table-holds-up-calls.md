# A stuck table held up other tables' reads and large calls

Both were **found** by reading, in the work on stuck tables.

**Reads.** A node runs 64 at a time, and loads of a table whose objects do not answer kept their slots for 30 s. Now each table has at most 64 under way, and a read gives its slot back after a second.
The test is `ReadsTest`. A node may now have 64 slow loads under way for each table, within the 2,048 that it takes in all.

**Large calls.** A call keeps the memory of its parsed body while it waits, so one of nearly the limit left no room for any but small ones. A call of up to an eighth of the limit now takes spare room when it would wait.
The test is `JsonRoomTest.aLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit`. Parsed bodies may take 2% more of a node's memory.
Larger calls still wait until the stuck one fails: the memory is in use.
