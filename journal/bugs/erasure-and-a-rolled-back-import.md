# An import that was rolled back kept erased rows in the history

**Found by** the second test of an operator's work, on 0.4.0. An import added a matching row during an erasure, which removed it. The import was then rolled back. The erasure ended with exit 0, and `firth scan --at 2` still printed the row.

**Cause.** After the rollback, `main` was level with the erasure's cut, so no empty version was added. The abandoned versions descended from the clean one, and were kept.

**Fix.** [The seal](erasure-races.md) had already fixed it. It compares `main` with the table's latest version, whether or not a branch names that.

**Test:** `ErasureFaultsTest.rowsThatCameAfterTheCutAndWereRolledBackLeaveTheHistory`.
