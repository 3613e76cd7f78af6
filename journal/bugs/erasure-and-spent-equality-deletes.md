# Equality deletes stopped an erasure even after the manual's remedy

**Found by** reading, in the second test of an operator's work, and confirmed with Iceberg's Java library.

**Cause.** A rewrite gives its files the sequence number of the version that it read. An equality delete of that number then applies to nothing, but stays in the table, and the erasure named every one.

**Fix.** An equality delete is no obstacle if no data file is older than it. The erasure drops it with the other dead entries, so its values leave the store too.
The comparison is over the whole table. A delete that is spent only within its partition is still named, until the older files elsewhere are rewritten too.

**Test:** `ErasureFaultsTest.anEqualityDeleteThatARewriteHasAppliedIsNoObstacleAndGoes`.
