# An expiry that came just after a thinning got 400

**Found by** the test of the clients. PyIceberg's `expire_snapshots()` beside a stream got "arraySize cannot be negative but was: -7".

**Cause.** The expiry named more snapshots than the table still had. Iceberg's builder sizes a list by the difference, and Firth took its exception for a bad request.

**Fix.** The builder gets only the IDs that are still there. It ignored the others already, when they were few. A 409 would have made the engine plan again for the same result.

**Test.** `EnginesExpiryTest.itMayNameMoreSnapshotsThanAreLeft`, also with the IDs named twice in one commit.

**Cost.** None.
