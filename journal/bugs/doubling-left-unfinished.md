# A quiet table's doubling was never finished

Found by the test of the core. The node that was asked died just after the head's swap. The table kept its buckets, and each next doubling got 409 until somebody wrote.

**Cause.** Owners hear of a doubling only with the answer to a flush, and a refused commit did not help it on.

**Fix.** A commit that fails on a table that is being doubled joins in the doubling, so "try again shortly" is true.
The collector, which already finished drops, now finishes every doubling.

**Cost.** A table that nobody writes or commits to waits for the collector's next pass, up to a quarter of the grace period.

**Tests.** `AbsenceStoriesTest.aDoublingThatIsRefusedFinishesTheOneInItsWay` and `aQuietTablesDoublingIsFinishedThoughAllWhoKnewOfItDied`.
