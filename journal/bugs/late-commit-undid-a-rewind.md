# A late commit undid a rewind after a change of coordinator

**Found by** a review, as what [an earlier fix](late-commit-turned-an-offset-back.md) left. The test of Kafka and followers showed it: a held commit of 100 landed after a rewind to 10 and two takeovers. By reading, it also suspected that a late commit could bring a deleted group back. That was so, even without a takeover.

**Cause:** a coordinator remembered rewinds only in memory, and deletions not at all.

**Fix:** a deletion counts as a rewind, and the group's record has the time of the last one. A new coordinator closes a connection that commits and is older than that, with the same minute's allowance for clocks as for other commits.

A flag in place of the time would need no clock. But every later takeover of that group would then cost each client a connection.

**Cost:** after a deletion, or a takeover that follows a rewind, a client with an older connection must send its commit again.

A jump of the clock still let a late commit in, until [a later fix](late-commit-after-a-clock-jump.md).

**Test:** `CommittedOffsetsTest.aLateCommitUndoesNoRewindOrDeletionUnderAnyCoordinator`.
