# After a crash, a head that had gone back was not named

**Found by** the test of the operator's tools, on 0.2.0. Writes hung, and readers got 5 of 10 acknowledged rows.

**Cause.** The heir saw the gap between head and log, and took it for a fault of its own.

**Fix.** Where the log begins is evidence, which is checked before the rescue commits. See [evidence of damage](../decisions/evidence-of-damage.md).

**Test:** `UnseenDamageStoriesTest.aDeadNodesLogShowsAnOldHeadToEveryNode`.
