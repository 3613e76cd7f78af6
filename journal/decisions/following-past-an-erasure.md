# Following a bucket past an erasure

## The problem

Followers [read old rows from the flushed files](reading-committed-rows.md) that history keeps, and an [erasure](erase.md) expires all history.
So erasing one robot took every earlier offset from every follower, and a Kafka consumer that was ten minutes behind reset its position.

A follower must get every other row, once and in order under its old offset. The erased bytes must still leave the store. A row that is missing for another reason must be an error.

## Options

| Design | Verdict |
|---|---|
| Read the files of the erasure's root by `_bucket` and `_offset` | **Built.** It stores no row and no new object, so it cannot weaken an erasure: it reads only what a query of the oldest version can read. The root never changes, so compaction cannot race it. It is slower, and cannot give back deleted rows. |
| Read the current version's files | Not built. Each later `DELETE` would make a gap that looks like an erasure's. |
| Rewrite the retained flushed files, and list them on a hidden branch | Not built. It would keep the full speed and the deleted rows. But each erasure would copy five more days of files, and expiry, the collector, rollbacks and concurrent erasures would all have a second set of files to get right. A mistake there leaves erased bytes. |
| Copy the log into an archive for each bucket | Not built. It has the same risk, and also copies files that have none of the rows. |

Only the first was measured.

## Telling an erased row from a lost one

The root's files also lack what retention or an engine has removed. Before the expiry, the erasure goes through the versions that are about to go, and opens each file that left in such a way.
It raises each bucket's *floor* past that file's last row, and the root's summary keeps the floors. Below a floor, a follower gets `offset_not_kept`.
This works because thinning never joins a version that takes rows away.

| A file left by | Raises the floor |
|---|---|
| An erasure, or a node's compaction | No |
| Retention, or an engine's delete, update or compaction | Yes. No follower reads an engine's files. |
| A joined compaction | If it adds a file that no node named |
| An erasure, while a delete file may have applied to it | Yes, as the copy also lacks the hidden rows |
| A version whose counts do not add up, or whose files cannot be read | Up to that version's offsets. Damage must not hold an erasure up. No test covers this. |

The floor also takes rows that the table still has. One deleted and one erased row cost a follower all 98 others, so removed files are [now copied](../bugs/erasure-gave-up-offsets.md), and the floor rises only where that fails. These four ways had been weighed, and the third was built with a check for its risk.

| Way | Why not |
|---|---|
| Pass over what engines removed, and read their rewritten files | A follower would miss deleted rows with no error, and get updated values under old offsets. |
| Refuse only the ranges that are gone | A Kafka consumer with `auto.offset.reset=earliest` would read up to the first of them, and start again, for ever. |
| Keep a copy of each removed file, without the matching rows | An `UPDATE` can make a row match. Its first form then does not, and would stay on the store and reach followers. A rewrite for a `DELETE` looks the same in the history, and an engine need not keep a row's offset. |
| Keep such copies only of files that were dropped whole | That would be safe, but it does not help the case above. With one day's retention, each erasure would copy four days of rows. |

A manifest's bounds would have saved opening the files. But they mix buckets, so dropping one old file of a busy bucket would take all of a quiet one's offsets.

The root also keeps about 20 marks of times and offsets. They serve a start by time, rule out old files, and let the next erasure give up what is past the age limit. Without that, daily erasures would extend the log for ever.
It keeps the buckets' starts too, which only the flushed files showed after a doubling by 0.3.0. My first version left such a bucket's floor at 0, below its start.

## Reading in bounded memory

A merged file is sorted by key, and may take 512 MiB once decoded. The reader therefore picks one window of offsets in each pass over a file, and buckets that ask within 20 ms share the pass.
A window whose rows turn out too large is halved.

These are 64 uneven buckets of frames, with a follower for each (`python -m measure.replay frames 10 45 8g 0.5 merged`). Node, store and client had four cores of a machine at a load of about 45, and the last two rows ran side by side on them. Ranges are over three passes.

| Windows | Node | Files | MB/s before the erasure | After it | Bytes fetched for each byte served |
|---|---|---|---|---|---|
| Equal, in a sixth of the reader's memory, two for each bucket | 8 GB | Flushed | 193-328 | 35-40 | 4.6-4.9 |
| The same | 1 GB | Merged | 51-54 | About 2 or less: stopped unfinished after about four minutes | About 25 by then |
| In proportion to the buckets' rows, in a quarter of the memory, one for each bucket | 1 GB | Merged | | 7-9 | 7.1-8.0 |
| The same | 8 GB | Merged | 201-364 | 43-51 | 4.4-4.8 |

The three changes were made together, and were not timed apart.

To find a bucket's files, a node opens every file of the root that bounds and marks do not rule out. A merged file has no index of its buckets, so that takes a request for each of its 64 row groups.
By arithmetic, a terabyte of rewritten, merged files with uneven buckets takes about ten minutes before the first row. Nothing over 600 MB was tried.
The next steps would be that index in merged files' footers, and then an index that the erasure writes once.

## When erased rows stop coming

Until the expiry, followers still read the flushed files, and so can get the rows.
After it, a read may go by a head of 2 s and take 20 s, and a Kafka connection holds rows that it has read ahead for 10 s. Reading the code showed that a grace period of a few seconds did not cover those. I did not reproduce it.
An erasure now stays in `deleting` for at least 32 s. With the default grace period of an hour, that changes nothing.

## Tests

`ReplayTest` erases three times among compactions, doublings, new partitions and a dropped column, and held for 30 seeds before the windows were changed and 6 after. It also covers five other ways for a row to leave, and a lost file.
In `ErasureStoriesTest`, the simulation's followers read through an erasure and two crashes. Their checker allows a gap only at erased rows, and no such row once the erasure is done.
`tests/test_follow_erased.py` erases the last rows of every bucket, and reads with HTTP, both clients, kcat and librdkafka. Those already handled gaps, and needed no change.
