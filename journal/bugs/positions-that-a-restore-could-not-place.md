# Kafka's consumers skipped rows at positions that a restore could not place

**Found by** the tests of the clients and of the operator's tools.

| Story | What happened |
|---|---|
| A table is dropped and made again, and a restore brings the old one back | A consumer of the new one, at 10,000,000,005, was moved to the old one's end, and never got 60 of its rows |
| A table begins at 10^14, and is restored twice within 6.5 hours | An old offset was above the new base, passed for a new one, and was out of range |
| An offset follows a later restore than the store knows of | It was out of range |
| A commit of a new offset has the leader epoch 0 | It was lowered to the backup's end |

**Cause.** Epoch, origin and row share one number. The code guessed the epoch from a plausible rate of rows, and never looked at the origin. Whatever was left got `OFFSET_OUT_OF_RANGE`, which for the default `auto.offset.reset` means "skip".

**Fix.** `Restores.resume` honours a position only in a recorded epoch, and between its table's origin and the least origin that a successor can have. Any other goes to the earliest row. Fetches and commits both use it, and followers and epochs' ends use the same ends. A Fetch that is out of range is judged again with its table, so an ordinary one pays for no lookup. An offset more than 2^31 beyond the end gets `POLICY_VIOLATION`, which Java's consumer throws and librdkafka reports, and neither resets. Any offset beyond the end is logged, as a sign of an unmarked restore.

**The hard part** was a consumer that runs through the restore. It asks where its leader epoch ends, without showing its offset, and goes back to the answer.

| Option, by reasoning | Verdict |
|---|---|
| Always answer "no truncation", and leave it to the Fetch | Consumers with `auto.offset.reset=none` would lose the error that they are promised |
| Raise the leader epoch with each table of a name | Clients ignore metadata with a lower epoch, and the next restore knows nothing of the raised one. Nodes of 0.6.0 would disagree too. |
| Give no leader epoch with the records of a table that has a predecessor | Chosen. Its consumers then show their offsets in a Fetch. |

**Cost.** Consumers of a reused name get no report of a truncation. One that is 5 billion rows past the backup in a partition reads from the earliest row, where the old bound was the time since the backup at 2^24 rows a second. A position in a reused name that 0.6.0 gave out still has its epoch, until the consumer reads a record.

**What no node can fix.** A snapshot of disks that is not marked leaves the store as it was at a stop. An offset that is a little beyond the end is then also what a program sends to seek past the end, so it keeps Kafka's answer. Once the bucket has been refilled, the request is the same bytes as a right one.

**Tests:** `OffsetShiftTest`, `RestoreTest.aConsumerOfALaterTableReadsAllOfTheOneThatComesBack` and `anOffsetOfALaterEpochIsAnErrorThatResetsNothing`, and `RestoreSeedsTest`.

## The tests, as judged by a second reader

**`OffsetShiftTest.anOffsetFarPastTheBackupGoesBackOnlyToItsEnd`** went from 10^11 to 4 × 10^9. The old one was wrong: 10^11 is the first offset of a name's eleventh table, and it required the skip in the first story above. But that offset had left the test. It is back, and must go to the earliest row.

**`RestoreSeedsTest` was weak.** We planted the plainest fault: `Restores.resume` never moved a position back. Two of the three seeds passed, and the third failed only by an offset out of range. Readers must have all rows only at a story's end, and by then a drop or another restore had removed those that they had skipped. Each story now also ends with a restore that undoes rows which all have read, and then refills their offsets. With the same fault, all three seeds fail, two of them on skipped rows. It costs about a quarter more time.

**Also tried,** on real processes with tokens: librdkafka's running, grouped and bare consumers of a reused name, through a restore onto one node of 0.6.0 and one of this release. They skipped nothing, whichever started first.
