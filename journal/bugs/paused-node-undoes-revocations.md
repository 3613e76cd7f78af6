# A woken node undid revocations that followed giving `access` up

**Found by** the test of the fixes to the server. `access` and its mark were deleted while one node was paused, and a key was then revoked. The node woke, wrote its old rules over the new ones, and the key wrote again.

**Cause:** the new record counted from 0, so the old rules looked newer, and the node [restored](lost-access-record.md) them. Its peers took them from it too. With equal counters, it would never have learnt the new rules.

| Option | Verdict |
|---|---|
| Join both lists when restoring | Not built. A record that was set back would bring lifted revocations back, and peers would still take the old rules first. |
| Name each line of records by its first nonce | Not built. The woken node would still raise the mark to its old counter, and the new record would then count as damaged. |
| Count by the clock | Chosen |

**Fix:** a change raises the counter to at least the time in milliseconds. A later record is then the newer one for restoring, for peers and for the mark alike. The manual no longer tells the operator to stop every node.

**Limit:** the cluster's clock must not have gone back to before the last change of the rules that were given up. Giving up deletes everything else that could order the two.

**Cost:** none.

**Test:** `SharedRulesTest.aNodeThatSleptWhileTheRulesWereGivenUpUndoesNoNewRevocation`. Without the fix, the three cases fail in which the new counter does not pass the old one.
