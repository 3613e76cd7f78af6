# A node gave way for the wait behind one slow put

**Found by** the simulation's `StarvedStoreTest`, on the day that [relief by lateness](../decisions/relief-by-lateness.md) was built. One process of the store was starved, and a sound node was told that it was slow. No release had this.

**Cause.** A log's delay did not count against its node while a later segment had overtaken an earlier one. But a slow put also fills the log's 24 slots, and later segments queue. Once it had landed there was no gap, and those segments were 1.7 s old. Two such samples made the node late.

**Fix.** The node's own delay starts when the last gap that had filled the slots was closed. I did not excuse every gap, since puts on a slow link overtake each other all the time, and that link must still be found. `SlowNodesTest` shows that it is.

**Tests.** `LogTest.aWaitBehindOneSlowPutIsNotTheNodesOwnEvenAfterThatHasLanded`, and the scenario, unchanged.
