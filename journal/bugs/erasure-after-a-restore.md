# After a restore, an erasure no longer saw leftover files

**Found by** the test of an operator's work, on 0.4.0. An erasure rightly named PyIceberg's uncommitted file as an obstacle. After a backup and a restore it reported `erased`, with the row still on the store.

**Cause.** The last search looks only at objects that were modified before the expiry, and a restore gives every object a new time.

**Fix.** The expiry puts an empty object. If that is missing, or younger than the recorded time, the erasure reads the store's clock again before it searches.
The object's own time would not do as the limit, since a restore copies in any order. Reading the clock whenever a node resumes the erasure is simpler, but each change of node would then add a grace period.

**Cost:** one list for each search, and up to one more grace period after a restore or the upgrade.

**Test:** `ErasureFaultsTest.aLeftoverFileIsStillFoundAfterARestore`.
