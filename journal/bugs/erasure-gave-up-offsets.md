# An erasure took other rows from followers

**Known from** the manual, and shown by the test of Kafka and followers. Of 100 rows, PyIceberg deleted one and another was erased. A follower then got `offset_not_kept` in place of the other 98.

**Cause:** behind an erasure, followers [read the files that nodes wrote](../decisions/following-past-an-erasure.md) and that the table still has. An engine's rewrite had replaced that file, and the erasure expired it.

**Fix:** just before the expiry, the erasure copies each such file without the matching rows. Its root names the copies, and followers read them beside the root's own files. So they get every row that was not erased, as it was written. The copies lie in a hidden folder, which an engine's search for orphans passes over.

This way had been turned down because an `UPDATE` can make a row match while its logged form does not. So the erasure also reads the engines' files that the expiring versions removed. Each matching row there must have the bucket and offset of a row that the copies leave out. Otherwise it keeps no copy, and raises the floors as before.

Three things went wrong on the way:

- My first version kept the copies for as long as their root. The test of expiry still found them after seven days, and in an idle table deleted rows would have stayed for good. A root with copies is now replaced at the history's age limit.
- A file with position deletes is copied twice, once for the table and once for followers. The reader now takes one of the rows that share an offset.
- One erasure's expiry deletes the files that another needs for its check. So an erasure keeps copies only while it is the table's only one, which its commit checks again.

| Option, not built | Why not |
|---|---|
| Leave out whatever offsets the engine's matching rows have | A `MERGE` from another table brings that table's offsets, and an innocent row would vanish |
| Keep a removed file that has no match, without copying it | A search for orphans would delete it |
| List the copies in an object of their own, with no limit | If that object were damaged, the table's collector would stop |

The test of this fix found [three more faults](erasures-and-updated-rows.md).

**Cost:** an erasure copies up to 256 more files, one at a time, and each adds about 300 bytes to the metadata. Rows that an engine has deleted, and that do not match, now outlast an erasure until the age limit, as they would without one.

**Still open:** the cases in which [no copy is kept](../../docs/follow.md#what-is-kept). They give an error, and never a gap. If an engine drops a row's offset, nothing tells an update from a delete and an insert. The other cases could be mended.
A follower's first read behind an erasure still opens all of the root's files, and no index of them was tried.

**Tests:** `ReplayTest.rowsThatAnEngineRewroteAreFollowedAsLoggedUntilTheyExpire`, `aRowThatWasUpdatedToMatchIsNotKeptInItsLoggedForm` and `anErasureMakesNoGapOfRowsThatLeftInAnotherWay`. `rowsBeforeOneThatAnEngineDeletedCanBeFollowedAfterAnErasure` failed before. `erasuresThatOverlapKeepTheRowsThatAnEngineRewrote` is expected to fail.
