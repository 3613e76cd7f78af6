# A corrupt list of an expired version stopped collection and erasures

**Found by** a test of an erasure past a damaged version. With the manifest list lost, the erasure ended. With it corrupt, the erasure stayed in `deleting`, and named no obstacle.

**Cause.** The collector reads an expired version's list to find its files, and a failure ended the whole pass over the table.

**Fix.** It treats a corrupt list or manifest that no version reaches like a lost one, and logs a warning. That can only delete less, and an erasure finds the files that are left by its own listing.
We had meant to name the list as an obstacle. But all that the user could do is delete it, which the collector now does.

**Cost.** Files that only this list named stay as orphans.

**Test:** `ErasureTest.aDamagedEarlierVersionLeavesNoRowBehind`, whose corrupt case fails without the fix.
