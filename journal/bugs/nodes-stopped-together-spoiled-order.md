# Two nodes that were stopped together put a write ahead of an earlier one

**Known from** [the fix for one stopped node](../decisions/checking-the-clock.md), which left it open. It showed in the simulation only.

**Cause.** A node checked its clock against one peer. If a hypervisor had stopped both, they agreed on a time that was behind.

**Fix.** A node asks its whole cell for the time beside each flush. If it finds that it was behind, rows that may have been sent after their tick wait for the next version. An heir goes by when it found a segment, and not by its dates. [The decision](../decisions/checking-the-clock.md#checking-beside-the-flush) has the options, the failures and the cost.

**Left open.** In a network partition, a stop of one whole side that is shorter than the age of the other side's heartbeats can pass unseen.

**Tests.** `ManyStoppedClocksStoriesTest` stops every subset of five nodes. Its `aWriteKeepsItsPlaceThoughOneSideOfAPartitionIsStoppedBriefly` is expected to fail. `StoppedClocksStoriesTest.aWriteKeepsItsPlaceThoughTwoNodesAreStoppedTogether` was, and now passes.
