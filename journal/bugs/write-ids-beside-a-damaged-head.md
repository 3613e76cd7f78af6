# One damaged head stopped the collection of all write IDs

A pack holds IDs of many tables. A pass used each head to check that no bucket record was lost or had gone back, and failed if it could not read one.

| Option | Verdict |
|---|---|
| Check that table's records by their marks alone | Buckets last owned by an early release have no mark, so one lost record would lose its IDs for good |
| **By the last offsets that the node saw, and by the marks** | Chosen. Any change since then has left a mark, so the head, the record and its mark must all fail together. |

## After a restart

A node that had never seen the head still deleted nothing, which cost only space.

**Fix.** The upgrade now gives a mark to every bucket record that lacks one, which removes the objection to the first option. A pass goes by the marks alone where it has no offsets.
Two kinds of record are ahead of their marks, and need more:

- The upper half of a split bucket has no mark until it is adopted. Its siblings say how many buckets there are, and all must be listed.
- A record that has gone back from having no owner names a retired one, and equals its mark. The pass would have vacated it, and the next would have deleted the true record's packs. It now leaves such a record alone.

**Tests.** `IdsBesideDamageStoriesTest.otherTablesPacksAreCollectedAfterARestart`, `itsPacksStayThoughItsRecordHasGoneBackToItsLastOwner`, and `UpgradeTest.itMarksEveryBucketRecordThoughNoNodeAdoptsIt`.

**Cost.** The upgrade lists the records and their marks once, and reads and marks those that releases up to 0.2.0 left.

**Still open.** No pass deletes anything while a bucket's owner is dead, and a table whose head is damaged cannot be taken over. So the fix helps only if that table's buckets had no owner, or were drained. `otherTablesPacksAreCollectedAfterACrash` is expected to fail.
