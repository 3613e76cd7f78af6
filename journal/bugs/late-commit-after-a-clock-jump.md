# A late commit landed after the clock had jumped ahead

**Found by** a review, as what [an earlier fix](late-commit-turned-an-offset-back.md) left. Only a test with simulated nodes showed it.

**Cause:** a new coordinator compared two ages by different clocks. The stored commit's was by the cluster's time of day, and the connection's by the monotonic clock. A jump ahead aged only the commit, so an older connection passed for a newer one.

**Fix:** a connection's age is the greater of its ages by both clocks.

The earlier plan was to do without the time of day. A tool's first rewind of an idle group would then always be refused, so the bug had been left open.

**Cost:** after a jump ahead, a rewind over a connection from before it may have to be sent again.

**Test:** `CommittedOffsetsTest.aLateCommitUndoesNothingThoughTheClockHasJumpedAhead`, which now takes the age from a real session.

## Two jumps that cancel out

A connection that lived through a jump back, the stored commit and a jump ahead was still misjudged, since both of its ages were true and the commit's was not.

**Fix:** the cluster's clock knows when it was last set. A coordinator that loads a group takes no stored commit or rewind to be older than that.

Noting the lowest time that each connection has seen was not built. A late commit usually lies in a paused node, which sees neither jump.

**Cost:** small corrections count too. After one, an older connection may be closed once at a new coordinator, if it rewinds or its group was ever rewound.

**Tests:** `aLateCommitUndoesNothingThoughTheClockHasJumpedBackAndAhead`, which was expected to fail, and `aToolThatConnectsAfterACorrectionOfTheClockRewindsAnIdleGroupAtOnce`.
