# The collector swapped a head that had gone back

**Found by** the test of the operator's tools, on 0.2.0. The node named the head as damaged, raised its counter from 2 to 259, and deleted the true version's manifest list.

**Cause.** The finding stopped only writes. Nothing compared the head of an idle table at all.

**Fix.** Every read of the head is held to the evidence, and a first swap compares it with all bucket records. That also keeps one bucket from committing on a head that is behind another. See [evidence of damage](../decisions/evidence-of-damage.md).

**Test:** `UnseenDamageStoriesTest.anIdleTablesOldHeadIsNotSwappedByTheCollector`, `noBucketCommitsOnAHeadThatIsBehindAnother`.
