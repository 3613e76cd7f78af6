# Upkeep that costs what it removes

## The problem

A table was given the manifests of a long life, retention dropped a tenth of its files, and those versions were expired. On 0.3.0:

| Files | Retention's first pass | New root | Collection |
|---|---|---|---|
| 1 million | 34 s | 62 s | 66 s |
| 3 million | 123 s | 204 s | 559 s |

Collection read every manifest twice for each 100,000 files. The root copied every entry. Retention's notes on manifests were only in memory, so each new tender read them all.

## Where to keep what is known of a manifest

| Option | Verdict |
|---|---|
| Further fields in the manifest list | An engine's commit writes the list again without them |
| In the manifest's name | Free, but only for manifests that this release writes, and the retention column can change |
| A Bloom filter for each manifest | Works for any names, but 100,000 suspects hit every filter by chance |
| **One object for each table, as a cache** | Chosen. Manifests never change, so an entry cannot go stale, and a lost one costs a read. |

Each entry has four ranges of names, cut where neighbours have least in common, so that an import's folder or a few late files do not widen the range of the rest.
The guard is unchanged: a file is deleted only if no manifest of a retained version lists it. The index only says which manifests cannot. It is believed only with a good checksum.

## The root

Incremental readers take only entries that are marked as added by the snapshot itself, so a root cannot list a version's manifests.

| Option | Verdict |
|---|---|
| Give each root the last one's ID | A reader remembers its place by that ID |
| A chain of roots, one for each day | None but the last would have the rows of a version |
| Write the root only when a reader needs it | A load does not say whether it will read from the start |
| **Copies whose entries inherit the snapshot's ID, named after their source** | Chosen. The next root lists the same copies under its own ID. |

PyIceberg 0.11 overwrites the status of such an entry, which is why no other manifest has them. Here every entry is live, so its scans are right; a test reads such a root with it, and starts a Spark stream there.
Its `inspect.entries` on the root itself was not tried. Small manifests are copied as before.

A new hazard comes with the sharing: the earlier root may leave the table while the next is being written, and its manifests be collected. So a splice names the root that it borrowed from, and applies only while that is retained. A test [stages that race](../bugs/expiry-deleted-a-live-file.md#a-root-that-loses-its-predecessor).

## Results

Real nodes, one run each, on three cores of a busy machine. These manifests were an engine's and already inherited their IDs, so the root copied none. Collection includes a grace period of 12 s.

| Files | Dropped | Retention, with indexing the whole table | Root | Collection | Peak memory |
|---|---|---|---|---|---|
| 1 million | 98,304 | 30 s | 2 s | 22 s | 1.4 GB of 4 |
| 10 million | 327,680 | 173 s | 2 s | 23 s | 0.6 GB of 1 |

`OldTableCosts` uses Firth's own manifests, which a root must copy. Each day adds and drops 163,840 files. The second day's figures are in [the manual](../runs/figures-before-0.4.md#old-tables), and do not grow with the table.
What does grow is paid once: with 10 million files the first root took 106 s of CPU, and the first collection that had suspects took 41 s and 1,332 gets to index the manifests and their copies. A table that grows under this release pays both a day at a time.

The index accounts for the gains in retention and collection, and the shared copies for that of the root. The copies also keep an expired root from making every file a suspect.

## Commits

Every version needs a whole manifest list, in one object. With 45,000 manifests a commit uploaded 1.7 MB on 0.3.0, and no encoding can bring that to a few hundred kilobytes: the random parts of a manifest's name and of its snapshot's ID are 16 bytes, or 720 kB in all. That is unchanged.

What keeps the list short is large files. A full manifest has 32,768 files or 2 MiB, and the smaller ones number under eight for each of five tiers. By arithmetic, for 30 days of 370 MB/s that do not compress, which is 960 TB:

| Files of | Files | Manifests |
|---|---|---|
| 128 MiB, merged | 7.1 million | about 270 |
| 16 MiB, the smallest that are left as flushed | 57 million | about 2,200 |

The manifests are counted at 26,000 files each, which is 2 MiB at 80 bytes an entry. Wider tables have more. So 45,000 manifests take about 20 PB in the smallest files that compaction leaves, and 150 PB in merged ones.
A table of several GB/s can reach the first, and should then raise `firth.compaction.small-bytes`. A table of very many partitions, or with compaction turned off, has no such bound.

With 10 million files a commit puts 38 kB where a new table's puts 28, and we saw no difference in CPU beyond the noise. So we did not build a cache of the list's compressed blocks, which would save CPU and no bytes.

## Measured again, for one day's work

One node with `--memory 1g`, on three cores of a busy machine, one run each. Retention dropped one day of thirty, and had first to index the whole table. The manifests were an engine's, as above.
Collection is mostly waiting: the minute for which an expired snapshot is spared, and a grace period of 12 s. Its CPU was at most 1 s.

| Files | Dropped | Retention | Root | Collection | In all | Peak memory |
|---|---|---|---|---|---|---|
| 1 million | 32,768 | 14 s | 2 s | 85 s | 101 s | 601 MB |
| 10 million | 327,680 | 76 s | 2 s | 83 s | 161 s | 599 MB |

Commits of five small writes a second, on a node that had just started, three runs each in turn:

| Full manifests | Files | Put for each commit | Oldest invisible row | CPU for each tick | Of that, on the threads that build commits (one or two runs) |
|---|---|---|---|---|---|
| 1 | 33,000 | 14-16 kB | 2.2-2.3 s | 64-75 ms | 3 ms |
| 306 | 10 million | 24-26 kB | 2.1-2.2 s | 86-125 ms | 3 ms |
| 3,000 | 98 million | 109-110 kB | 2.2-2.3 s | 118-133 ms | 8 ms |

The rest of the difference was on the store's and upkeep's threads. We take it for compaction's first survey of the manifests, but did not wait for that to end.
Our first runs stored only 64 of the listed manifests. The survey no longer stops at 64, so the node rightly found the table damaged, and two runs had no commits at all.

`ManifestCountTest` follows the real choice of merges through ten million files of 120 bytes an entry. With 26, 64, 300 and 1,024 files to a commit it ends with 261, 311, 532 and 314 manifests.
So the count follows the files and not the commits, and at the worst of those rates 45,000 manifests take 850 million files. That is nine times the 95 million that the busiest table would have in 30 days without compaction. Nothing refuses such a table.

## What went wrong

- Our first tests let Iceberg's Java library clean up after its own expiry, on a table without the guard branch. It deleted a file that had been removed and then added again, and it deleted the manifests through which Firth would have found the files to collect, so those stayed. We took the first for our own bug. With the library's deletes turned off, both tests passed. Both were [fixed later](../bugs/expiry-deleted-a-live-file.md).
- The first root of a table cannot be made cheap in this way, as there is nothing to share.
