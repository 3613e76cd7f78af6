# False cuts after clocks were set right

Found by the test of the core. All clocks were 4 s fast, and were then corrected. The next versions said that they were cuts, and lacked up to 25 writes that had been acknowledged before one that they held was sent.

**Cause.** The head's future time was the floor of the next cuts, and every bucket counted as complete up to it.

**Fix.** [Nodes run on the store's clock](../decisions/nodes-run-on-the-stores-clock.md). A cut now also lies strictly after the head's, so every bucket must be heard of anew.

**Test.** `WrongClockStoriesTest.versionsAreCutsWhileClocksJumpEitherWay`.
