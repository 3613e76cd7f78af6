# A slow clock dated versions back

Found by the test of the core. With a committer five minutes slow, a query by time got rows that were written after that time.

**Cause.** Only a clock that was ahead of the store's was corrected.

**Fix.** [Nodes run on the store's clock](../decisions/nodes-run-on-the-stores-clock.md). The bounds hold on both sides.

**Test.** `WrongClockStoriesTest.versionsAreCutsWhileClocksJumpEitherWay` and `StoreTimeLoopTest.theTimeIsTheStoresFromTheStart`.
