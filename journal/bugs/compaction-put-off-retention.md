# Retention never dropped a quiet table's rows

**Found by** a user's week by the manual. With a retention of 40 s, all 184 rows of a small table were there after 148 s.

**Cause.** Retention drops a file when its newest row is too old. Compaction merged a settled table's files into one, whose newest row was fresh, again and again. It spared old files only from 4 MiB, and judged their age by their names, which each merge renews.

| Option | Verdict |
|---|---|
| Merge no file whose oldest row is past an eighth of the age | A backfill, or one late row in each flush, would end all merging. Not built. |
| Drop the 4 MiB, and go on judging by names | Each merge makes the file young again. Not built. |
| **Merge only files whose newest rows lie in one window of an eighth of the age** | Chosen. The result lies in the same window, so delays cannot add up. |

A row from the future hides a file's true newest row, so such a file goes by its lower bound. If that is from a wrong clock too, the file is merged only within the window in which it was written.

**Cost.** A partition has about nine groups of small files in place of one. In the test, where every flush has rows from both the far past and the far future, 101 files stayed of about 190. [A later fix](future-times-stopped-merges.md) made that 54.

**Test:** `RetentionTest.compactionKeepsNoRowOfAQuietTableMuchBeyondItsAge`, with null, late, ancient and future times beside the good ones. All six cases failed before. It replaces a test of the 4 MiB rule, whose rows had no time at all.
