# One acknowledged write of sparse, wide rows killed every node

**Found by** the test of the largest data that the manual allows. A write of 8 MB, with 490,000 rows of which every fifteenth had a deep struct of 1,990 numbers, ran its owner out of memory. So it did each heir, and all again after a restart. A table whose column names had 3,600,000 characters did the same with one write of 31 MB.

**Cause:** every bound on a flush was in bytes of rows. But a null struct is one bit of a row, and a level in each column under it. Levels that alternate take 2 to 7 bits each, a page without values was not compressed, and a file is held whole until it ends. Long names swelled the footer instead: each of 64 row groups repeats them.

| Option | Verdict |
|---|---|
| Lower the limit on a write's cells | Not built. A flush holds many writes, and logs already hold such rows. |
| Compress pages of nulls | Done, but not enough. Nulls at random depths do not compress. |
| Cut flushes and rescues by cells | Not built. One write must stay in one flush, and counting the items of lists takes a pass over ordinary rows too. |
| End row groups by their levels | Not built. 1,000,000,000 cells would make 250,000 chunks, which take more memory than the nulls. Readers [take a window of a group](sparse-rows-killed-their-readers.md) instead. |
| Count what a file holds as it grows, and end it when that is far more than its rows | Chosen. It needs no estimate, and covers nulls, pages and names alike. |

**Fix:** a file's *excess* is what it holds beyond twice its rows. A flush's first try gives up on a file at 4 MiB of that, and keeps nothing of it. The rest of that batch then waits for one of the node's few turns, and is made in files of at most 32 MiB of excess, each stored before the next is encoded. Owners, heirs and helpers share this code. Followers join such files as they do those of partitions, so the format is unchanged.

The first plan was to keep the small first file, and go on from it. But every waiting batch would then have held its sorted keys, at up to 18 MB each.

Names now count in a row group's least size, and in the limit on a write's partitions. A file also ends before its footer passes 12 MiB, as an erasure reads none over 16. Columns give back the room of a huge row, and wide files take turns while they gather levels.

Three clusters that 0.6.0 had left dead, by each of these writes and by [new members of a list](new-list-members-killed-every-node.md), came up on this code and committed every row.

**Cost:** a swollen file's first 4 MiB are encoded twice, and its flush has several files. For ordinary rows, see [the runs](../runs/tables-at-the-limits.md).

**Tests:** `SwollenFilesTest`, whose cases on nulls and names failed without the fix; `UploadSlotsTest.filesThatAreFarLargerThanTheirRowsAreHeldAFewAtATime`; `ExtremeTablesTest`; `test_extreme_tables.py`.
