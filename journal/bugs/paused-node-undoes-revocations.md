# A woken node undoes revocations that follow giving `access` up

**Found by** the test of the fixes to the server. **It is open,** and no fix was tried.

`access` and its mark were deleted while one node was paused, and a key was then revoked. The node woke, wrote its old rules over the new ones, and the key wrote again. In 0.4.0 the key wrote too, but the revocation stayed on the store.

**Cause:** the new record counts from 0, so the old rules look newer, and the node [restores](lost-access-record.md) them.

**To try:** join both lists of revocations when restoring, or start a new record's counter at the time of day. The manual now says to stop every node first.

**Test:** `SharedRulesTest.aNodeThatSleptWhileTheRulesWereGivenUpUndoesNoNewRevocation`, expected to fail.
