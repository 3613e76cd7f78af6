# Reports that are done once, and show their progress

**Problem.** On a mock that copies at 80 MB/s for each request, 20 reports of 125 GB all failed after 181 s, and nodes made 32,585 copies of 18,620 files.
A node made 32 large copies at once. A client gave up after 60 s and asked another node, which began again. Nothing was copied before a part was whole.

## Choices

**How a second node learns of the first one's work.**

| Option | Why, or why not |
|---|---|
| Forward each report to one node, by a hash | It needs the roster and the network between nodes, and a death loses all progress. Not built. |
| Store each batch's manifest entries | A new format to write, read and collect. Not built. |
| Let a copy's name record the check | Chosen. One list of the folder shows what is done. |

The name has a digest of the file's URI, its ETag, the schema, the spec, the stated partition and whether pages were read. It also has the hash of the values, which the part's record needs.
The final report reads each footer again, for the manifest. So every check of a footer is still made on the version that is reported, and only pages and copies are skipped.

**Two nodes at once.** A claim on the store, renewed every 4 s, holds the counts that other nodes answer with. It costs a quick report two trips before the work and one put after it.
We thought of writing it only after 2 s, which would make quick reports free. But a report that is sent to two nodes together would then be copied twice for those 2 s, up to 512 files.

Clients choose a node at random for each call. So a worker is seldom waiting on the node that finds a bad file, and each next node would do the work again to find it again. The claim therefore keeps an unheard refusal, for one caller.

**How many copies at once.** S3 wants hundreds, and a store of a few disks was [swamped by 128](../bugs/copies-swamp-a-slow-store.md). The window starts at 32, and doubles with each round in which copies reach 35 MB/s.
In `CopierTest` it reaches 512 on a store like S3, and stays under 64 on one that copies 500 MB/s in all. Copies have their own pool of connections, so that the log never waits for one.

**Large files** go in parts of 256 MiB, 16 at once. A part that fails is repeated by itself: at 3% refused, a copy of 75 parts would otherwise fail nine times in ten.

## Results

One run each, on four cores of a machine that other work kept full.

| Run | Before | After |
|---|---|---|
| 20 reports of 125 GB through Python, nothing handed in | All failed | 41 s, 18,620 copies, 1,536 at once |
| One file of 20 GB | Failed | 18 s |
| 200 workers, 25 TB in 186,200 hollow files, written over 240 s and handed in | | Committed 46 s after the last file; acks' p99 0.62 s |
| The same, written in 142 s, nothing handed in | | 236 s; 0.36 s |
| 2,000 workers, 500,000 small files, nothing handed in | | 58 s; 0.92 s |

The last three ran three nodes on the stand-in, with S3's rates and copy speed, and made one copy of each file. Two of them miss our goal of 0.6 s for the stream.
In the last, the Python generator took 596 s to write the files, so the store's rate was not the limit. A million files were not tried.

We ran the 25 TB without handing in a second time, at low priority on an overloaded machine, to catch stack traces that the first run had logged. It had not ended when we stopped it after 520 s.
The traces came from callers that had hung up while another node had their report, which is no longer logged as an error.

The changes were measured only together.

## Left

- A node that dies loses the pages that it has checked of files not yet copied, since a report checks all its files before it copies any.
- The final report reads every footer again. For 186,200 files at 5,500 reads a second that is 34 s, and most of the 46 s above.
- A stray copy that lands after the collector's first look now stays until the table is purged, if it is of the winning attempt. Before, that held only for copies of the winning report.
- An abort does not stop a node's copies. The collector deletes them.
