# A file of sparse, wide rows killed each node that followed or merged it

**Found by** the test of the largest data that the manual allows. 450,000 rows that each filled one of 40 structs were committed. Each node that a follower asked for them ran out of memory, and with no reader compaction killed all three in turn.

**Cause:** readers decoded a whole row group, at a byte for each level, which was 900 MB. An idle node admits work of any size. A narrow file that was merged with a wide one was filled up with nulls in the same way.

| Option | Verdict |
|---|---|
| Refuse such files | Only as a last resort. Their rows could never be followed or erased. |
| Decode a slice of rows at a time | Not built. One row may have 8,388,608 levels, so no number of rows is safe. |
| Decode a page of each column at a time | Not built. Each column's page may hold another huge row. |
| Decode values whole, and levels through a window | Chosen. Only levels are out of proportion to the rows. |

**Fix:** in a group of over 8,388,608 levels, each `DecodedColumn` holds at most 4,096 of them, and reads its pages a second time as they are used. Followers, merges and erasure's copies share this. A merge also bounds its own pages, dictionaries and chunks, and takes no narrow file that would gain too many nulls. What would still take over 60% of the heap is refused by name: a follower gets `too_large`, an erasure an obstacle, and compaction leaves the file alone.

The file of the find, as 0.6.0 wrote it, was followed and merged by a node of 1200m.

Imports' and engines' files, and latest rows, were already read a page at a time, and are unchanged.

## What the property test found next

| Seed | Fault | Fix |
|---|---|---|
| 62 | 6,000,000 tiny rows in one flush took a follower 40 bytes each to sort | A flush too large for half of the followers' memory is read in slices of offsets, a pass for each |
| 26 | A merge of 30,000 columns kept a dictionary's table for each, and gathered a whole group's values | The same limit as a flush has; groups end early |
| 61, 102 | A flush of 30,000 columns was one group of 64 MB, whose empty strings took four times that | Groups of wide tables end at about 16 MiB of rows |
| 119 | An erasure's copy took memory for each of a group's 6,000,000 rows | A flush's group has at most about 1,048,576 rows, and the copy claims that memory |
| 124 | The fix itself: it took every group since 0.4.0 to be sorted, and a windowed one that was not for damaged. A merged group is not, if its input was sorted in sections. | Such a group's rows stay in the order that they have |

**Cost:** a windowed group's pages are decompressed twice. A follower still visits every null: the first row of 1,000,000,000 cells took 6 s on a node of 2g, and on full cores it is told to retry first. A node of 1200m may refuse to copy a file of 30,000 columns and 64 MB, which one of 2g takes.

**Tests:** `ExtremeTablesTest`, `test_extreme_tables.py` and `ReplayTest.aFlushThatIsTooLargeToDecodeAtOnceIsReadInSlices`.
