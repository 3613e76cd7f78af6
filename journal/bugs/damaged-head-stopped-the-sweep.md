# One damaged head stopped the sweep after retired nodes

**Found by** the test of the operator's tools, with [the collection of write IDs](corrupt-head-stops-id-collection.md).

**Cause.** The sweep ran only after a pass that had succeeded. It also [finds the logs that an old roster lacks](old-roster-strands-rows.md), so other tables' rows could have waited for the repair.

**Fix.** It runs however the pass ends. It reads all that it acts on by itself.

**Test.** `IdsBesideDamageStoriesTest.theRemainsOfRetiredNodesAreStillSweptUp`. Its first form passed without the fix, since a pass that has nothing to collect reads no head.
