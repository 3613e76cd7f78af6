# A fast clock held a rescue back

Found by the test of the core. An owner's clock was 10 s fast, an engine's stale commit held its flush back, and it was paused. Its rows took 10.5 to 11.3 s to be visible.

**Cause.** By the heir's clock the rows lay in the future, so the committer waited 3.5 s more for a cut at their time.

**Fix.** [Nodes run on the store's clock](../decisions/nodes-run-on-the-stores-clock.md). The log's times are now the store's.

**Test.** `WrongClockStoriesTest.versionsAreCutsWhileClocksJumpEitherWay` holds all times to the true ones. No story repeats the three steps together.
