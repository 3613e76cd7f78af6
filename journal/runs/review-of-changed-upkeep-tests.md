# Review of the tests that the fixes to upkeep changed

The reviewer wrote none of those changes. Two tests had been loosened, and one of the two hid a bug.

## `PositionDeletesTest.anUnreadableDeleteFileKeepsOnlyItsOwnDataFile`

It went from exactly 2 files to under 8. I ran it at eight commits. It gives 2 files up to cee96daf, and 5 from the next commit, d99af747, which changes only the catalog.

| | cee96daf | d99af747 |
|---|---|---|
| First visit of upkeep, after a random wait | 14,382 ms | 14,977 ms |
| Second visit, a second later | 9 files, as before | 10 files: the flush at 15,720 ms fell between |
| So the next visit comes | after 30 s, as no files seem to arrive | at once, and then by their rate |
| Merges | one, of all 20 files | two, of 9 files each |
| Left beside the file with the unreadable delete | 1 | 4, which are too few to merge |

That wait comes from the loop's one generator, which nonces also draw from. So the old test held by luck: on 0.6.0's code, the seeds 2 to 5 give 2, 4, 6 and 3 files. The system is right, but "under 8" would also pass if a few more files were never merged.

**Now as strict as before.** After the same load, it adds eight files while compaction is off, turns it on, and expects exactly 2.

## `RetentionTest.compactionKeepsNoRowOfAQuietTableMuchBeyondItsAge`

Its bound went from 100 files to 120, as one case gave 101. **The system was wrong.** 45 of those files had only future times, and their number grew for as long as the table ran. [That is fixed](../bugs/future-times-stopped-merges.md): the case gives 54, and the bound is 100 again.

It replaces `CompactionTest.rowsAreNotMergedWithMuchNewerOnes...` rightly. That one's rows had no time, so no merge could have kept them longer.

## The others

| Test | Change | Verdict |
|---|---|---|
| `ErasureStoriesTest.anErasureEndsThoughAnotherTableCannotCommit` | No longer expected to fail | Stricter. Its tables share no segment, so `soDoesOneWhoseTableSharesASegmentWithThatOne` now shows what is left. |
| `ReplayTest.soDoErasuresThatOverlap`, `erasuresThatOverlapKeepTheRowsThatAnEngineRewrote` | Likewise, at level 8 | Stricter |
| `ReplayTest.anErasureMakesNoGapOfRowsThatLeftInAnotherWay` | At level 8, it expects the rows in place of an error | Stricter there. But nothing checked any more that level 7 gives an error and no gap, so it now runs at both. |
| `ErasureTest.badRowsThatAreProvenToBeOthersStayAndAreNoObstacle` | Lost its torn lines | Right: they are obstacles now, which `everyBadRowThatIsNotProvenToBeAnothersIsNamed` asserts |
| `ErasureTest.soIsATornLineThatAnotherRowWasJoinedTo` | Two doubtful rows, not one | Right, for the same reason |
| `ActivityTest`, on another table's erasure | Says that the import's table exists | Right: a name no longer spares an import |
| `LatestRowsTest.aFileThatLeavesAColumnToItsPartitionIsAnObstacle` | One more case | Stricter |
| `LargeManifestsTest.soIsOneOfTooManyFilesHoweverSmallItIs` | Follows the limit from 2^18 to 2^19 | Right: it is still one file over |

## What held on real nodes

| Run | Result |
|---|---|
| Three overlapping erasures after a delete by PyIceberg, with four kills | As each ended, no object and no follower had its rows. All other rows kept their offsets. |
| The same without kills, but a tag holds the first until the forced third expires the history | The same |
| 0.6.0 killed with erasures in `rewriting`, `expiring` and `deleting`; then today's node, level 8 and a second erasure of each table | The same |
| Three overlapping erasures after Spark had updated rows to match, in both of its modes, with and without a tag | No erased row was followed or found, and the tables were right. Followers lost the offsets up to 30 of 40, or all with merge-on-read, as the manual warns. |
| 300 s of streams, Spark, PyIceberg, followers, retention and a short history, with kills and pauses | No problem in 32 checks |
| A Kafka group two thirds of its retention behind | It got all 68 records |

Each ran once. Versioned buckets and the memory of latest rows were only read.
