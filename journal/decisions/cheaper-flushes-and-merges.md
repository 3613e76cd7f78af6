# Cheaper flushes, and fewer merges

**Problem.** `fleet` [lost 13% for each core](../runs/fleet-after-sorted-files.md) to sorted files and their merges. The aims were 8.5 cores, 550 puts and 800 gets a second.
**All three are missed.** The two changes here save about 0.45 cores of `fleet`, reckoned as six times one node's saving. All of `fleet` was not run.

## Method

One node, its store and the clients ran on three vCPUs of a shared machine, at a load of 20 to 50 on 32. Every run held its promises. Acknowledgements get cheaper when a node is short of CPU, so compare thread pools and not whole nodes.

- *Mixed* is a twelfth of `fleet` for 36 s, without the import. Its profile caught no merge.
- *Events* is a sixth of `fleet` without frames, for 100 s: 40 MB/s into four tables, so that flushes have their size in `fleet`, and 10 MB/s into 48. It ends before the 48 are merged, which by arithmetic takes 0.35 cores of `fleet` with or without these changes.

## Profile, before

Shares of one node's 0.88 cores on *mixed*. The last column is the floor of a bare C loop, scaled to this load.

| Stage | % | Cores | Floor |
|---|---|---|---|
| Flush: Zstandard; encoding; the last copy | 8.5; 12.1; 3.1 | 0.20 | 0.09 |
| Store client, of which `writev` is 63% | 12.7 | 0.13 | 0.08 |
| Catalog loads; commits | 3.7; 2.9 | 0.06 | |

Zstandard is not spent on random payloads, which are only sampled. In a flush of events, the column `message` takes 61% of the time that goes into pages, and shrinks to 37%. Nine columns of random numbers take 1 or 2% each, and are stored as they are.

## Sorting by a share's first key

To find its runs, a flush walked every row before it encoded any. Now a short share is placed by its first key, and the encoder compares the key column's values as it deals them out.
If they differ, the file is begun again with the walk, and that owner's later flushes of the table start with it. Columns also start with room for a row group, and no longer for 20,000 rows.

| Samples of the flush threads on *events* | Before, one run | After, three runs |
|---|---|---|
| Finding keys | 283 | 77-85 |
| Fetching rows into the cache | 385 | 252-263 |
| Making columns | 22 | 4-12 |
| Checking keys | | 8-17 |
| Dealing rows out | 348 | 394-473 |
| Zstandard, which did not change | 2,053 | 2,136-2,257 |
| All | 4,258 | 4,054-4,226 |

The stages that changed fell by 7% of the whole, but **the whole fell by only 3%,** from 0.268 cores to 0.261, which one run cannot tell from noise.

## Merging fewer bytes

`fleet`'s events store 0.56 bytes for each, so by arithmetic two of its four tables flush 7.6 and 6.3 MB. Those files already had 64 row groups, and were still merged for being under 8 MiB.
A query for one key reads a group and the footer, which is 68 kB for 16 columns. The limit now follows the footer: 352 KiB a column, from 5.5 to 8 MiB.

`python -m measure.one_key`, with flushes just over the limit, once each, after upkeep had settled. Its tables have 8 columns. One of 16 should be at 2.8%, and was not measured.

| Limit | Arguments | PyIceberg | Polars | Spark |
|---|---|---|---|---|
| 5 MiB | `frames 3.0 24` | **3.3%** | 2.6% | |
| 5 MiB | `events 3.9 24` | 3.0% | 2.6% | |
| 5.5 MiB | `frames 3.35 60` | 2.1% | 1.6% | 1.6% |
| 5.5 MiB | `events 3.75 60` | 2.5% | 2.2% | 2.2% |

5 MiB missed the goal of 3%. A group ends only between keys, so large writes also gave a file fewer groups than planned. With 5.5 MiB, each group's excess counts towards the next. The two changes and the longer runs were not measured apart.

| *Events*, three runs in turn | 8 MiB | 5.5 MiB |
|---|---|---|
| Background threads, cores | 0.072, 0.052, 0.073 | 0.006, 0.007, 0.005 |
| Flush threads | 0.261, 0.262, 0.260 | 0.263, 0.253, 0.247 |
| Whole node | 0.91, 0.89, 0.87 | 0.80, 0.82, 0.73 |
| Gets a second | 301, 299, 301 | 294, 298, 290 |
| Puts a second | 118 | 118-119 |

**The price is files.** A table whose flushes have 5.5 to 8 MiB keeps about 20 times as many, and a query makes three or four requests for each. `firth.compaction.small-bytes=8388608` brings the merges back.

A node with memory to spare now also reads up to 64 MiB ahead in a merge, where it was 16. With 16, a merge of a hundred files needs a request for each row group. No run was long enough to measure that.

## Not built

| Option | Why |
|---|---|
| A faster level of Zstandard | [Those that were tried](../runs/upkeep-costs-profiled.md) store 1 to 4% more. At list prices, 1% of a month's events costs $80 a month, and a core under $40. |
| Uploading long values from the log's memory | At most the 3% of the last copy. The checksum would still read them cold, and the log's memory would be held until the upload ends. |
| Reading a head's mark less often | A head that advances and goes back between two loads would be served. Each load therefore stays two gets, and `fleet`'s 600 polls a second alone make 1,200. |
| One mark for many tables | Its swaps would contend across nodes, so marks would lag further |
| Fewer puts | [Each is needed](puts-of-a-quiet-table.md) at this tick |
