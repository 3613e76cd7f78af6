# After an erasure, a follower got rows twice

**Found by** a model of a table that took a stream, Trino's updates and deletes, changes of schema, a doubling and an erasure in random order. Every query was right. In one of five runs, a follower from `earliest` then got 61 of 1,911 rows twice, under the same offsets.

**Cause.** Compaction takes deleted rows out of a file, so an erasure keeps a copy of the original for followers. The file's other rows are then both in that copy and in the table. The reader knew this, and took one row for each offset, but only among files of one schema. A merge after a column was added had put the table's rows under a later schema than the copy's.

**Fix.** An offset is taken once over all schemas.

**Test:** `ReplayTest.rowsBesideADeletedOneComeOnceThoughTheyWereMergedUnderALaterSchema`. With a dropped column in place of the added one, it passed without the fix.
