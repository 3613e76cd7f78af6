# An old branch brought misleading bounds back, and a DELETE dropped other rows

**Found by** the test of the fixes for history. A branch from before the upgrade was written to and made current. `DELETE WHERE charge < 10` then dropped the rows whose charge was null.

**Cause.** [A table was mended](bounds-of-uuids.md) again only if its new version had a lower number than the mended one. A new snapshot on an old branch has a higher one.
So has a version that was rolled back before the upgrade, and a cherry-pick of it.

**Fix.** The head notes the table's last number at the mending. The table is looked through again if its old tip is no ancestor of the new one, or if the main branch gains a snapshot from up to that number, a copy of one, or a synthetic one.
Looking after every publication would be simpler, but Spark writes bounds of UUIDs itself, and each `replace` would make the next `fast_forward` fail.

**Tests,** in `MendedBoundsTest`: `anOldBranchThatIsWrittenToAndPublishedIsMendedToo` and `aVersionThatWasRolledBackBeforeTheUpgradeIsMendedWhenItReturns`.

**Cost.** In a table of an earlier release, the load after any rollback waits for a read of all manifests.

Side branches were [mended later](old-branches-mended.md), with a narrower rule for when to look again.
