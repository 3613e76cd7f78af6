# Only heirs named a damaged log

**Found** in [the work on damage](damaged-log-not-in-the-answer.md). Only a dead node's four heirs read its log, so other nodes told waiting writers only that the bucket had no owner.

**Fix.** `DamageNews` tells all nodes of a table's other damage every 2 s. They keep that apart from what they have seen, use it only to word a refusal, and forget it after 10 s.

**Test.** `UnseenDamageStoriesTest.everyNodeOfALargeClusterNamesTheDamagedLogThatAWriteWaitsFor`.

**Cost.** While damage lasts, a call from each node that sees it to every other, every 2 s.
