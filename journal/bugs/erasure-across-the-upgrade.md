# An upgrade made an erasure take rows that had come after it

**Found by** the test of the operator's tools. An erasure that 0.4.0 had brought to `expiring` went back to `rewriting` after the upgrade, and erased a matching row that had been imported since.

**Cause.** [Seals](erasure-races.md) are new, and a mark without one was taken for a mark whose seal a rollback had broken. We had thought one more pass harmless. It is not, as rows that come after `expiring` must stay.

**Fix.** 0.4.0 kept a count of rollbacks in both the mark and the record. If both are there and equal, the committer seals the erasure at the version that the record names. A rollback since the upgrade removes the mark's count, and a write that was published across that version breaks the seal as usual.

**A mistake.** The first form passed its test, and hung on real processes: the committer had not read the history that the seal needs. In the test, an engine's recent loads had made it read that anyway.

**Test:** `ErasureFaultsTest.oneThatAnEarlierReleaseLeftExpiringSparesLaterRowsUnlessItSawARollback`.
