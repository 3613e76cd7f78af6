# `fleet` with sorted files, merges on any node and bundles

**The nodes do about 13% less for each core than 0.3.0's.** It was 16% before one change to what is merged. The rest is not mended.

## Method

`bin/firth bench workloads/fleet.json`, with six nodes, the store and the clients on one virtual machine of 32 AMD EPYC vCPUs that ran nothing else. Its host had other tenants.
There were two series, each on a fresh machine, of 0.3.0 (4b9a68b3) and a candidate in turn, three times each. "Host wait" is how long the vCPUs waited for the host's CPUs during the whole command.
Background, bulk, protocol and stream are cores by thread pool: merges run on the first, and flushes on the second.

Bench counts only one of the twelve runs, 0.3.0's last. In all others the nodes waited longer for a free core than they ran.

## First series: 59ba4ac9

| Build | Host wait, s | Promises | MB/s | Node cores | MB/s per core | Background | Bulk | Protocol | Stream | Ack p50, p99, max, s | Visible, max, s | Puts, gets a second |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 28 | held | 1,473 | 12.73 | 115.7 | 0.21 | 2.89 | 2.63 | 3.31 | 0.58, 5.36, 13.6 | 5.9 | 796, 1,662 |
| Candidate | 3 | held | 1,383 | 14.55 | 95.0 | 1.81 | 2.88 | 2.89 | 3.06 | 0.66, 4.22, 6.5 | 5.3 | 799, 2,174 |
| 0.3.0 | 6 | held | 1,498 | 12.36 | 121.2 | under 0.13 | 2.65 | 2.61 | 3.64 | 0.30, 2.55, 6.1 | 5.3 | 787, 1,612 |
| Candidate | 5 | held | 1,492 | 14.72 | 101.3 | 1.94 | 3.01 | 2.88 | 3.01 | 0.53, 3.25, 8.1 | 5.1 | 809, 2,235 |
| 0.3.0 | 5 | held | 1,501 | 12.16 | 123.4 | under 0.13 | 2.60 | 2.55 | 3.59 | 0.29, 1.28, 2.7 | 4.9 | 785, 1,636 |
| Candidate | 2 | held | 1,498 | 14.25 | 105.1 | 1.97 | 2.93 | 2.76 | 3.13 | 0.38, 1.12, 2.0 | 4.8 | 798, 2,139 |

Background work was 1.8 of the 2.2 extra cores. By arithmetic, each owner of an events table stores flushes of about 6 to 16 MB. 0.3.0 left those alone, and the [new layout](../decisions/file-layout.md) rewrote everything under 16 MiB.

## The change

A flush of 8 MiB now gets 64 row groups and is never merged. The limit was 16 MiB.

| Option | Verdict |
|---|---|
| 8 MiB | Chosen. A query for one key still reads under 3% of the tables below. |
| 4 MiB, as in 0.3.0 | Should remove most of the remaining merges. But such a flush has 16 groups, so a key costs 6% for good, and by estimate the footer of 64 groups would be 2% by itself. Not run. |
| Merges that wait while a node is busy | Moves the work out of a short run, and saves none under a steady load. Not built. |
| No search for keys in a write of one key | About 8% of 295 samples of the flush threads, in a profile of one node with 14 MB/s of events: 0.1 cores of `fleet`. Not built. |

That profile ended before it caught a merge, so it says nothing of where a merge's time goes. Zstandard was 45% of its flush samples.

`python -m measure.one_key`, at rates whose flushes are just over the limit, once each on a shared machine. The ranges are over PyIceberg, Polars and Spark.

| Arguments | As flushed | Settled |
|---|---|---|
| `events 6.2 20` | 3.0-3.5%, 14 files | 2.0-2.3%, 11 files |
| `frames 4.9 20` | 2.6-3.1%, 12 files | 1.7-2.1%, 10 files |

The price is files. A table whose flushes have 8 to 16 MiB now keeps 8 to 16 times as many, and a query makes three or four requests for each.
These tables have 8 columns. One of 16 has twice the footer and should be near 3%, and one of over 32 gets fewer groups and misses it. Neither was measured. `firth.compaction.small-bytes=16777216` brings the merges back.

## Second series: 67bd25a2

This build also has later fixes to bundles, and `firth.min-owners`. The host withheld much CPU in the first three runs. Each of them broke the limit of 15 s for an acknowledgement, and their figures for a core mean little.
Only the first two violations of each run were kept, so others are not ruled out.

| Build | Host wait, s | Promises | MB/s | Node cores | MB/s per core | Background | Bulk | Protocol | Stream | Ack p50, p99, max, s | Visible, max, s | Puts, gets a second |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 1,737 | **broken** | 779 | 8.31 | 93.8 | 0.12 | 1.81 | 1.69 | 1.70 | 13.9, 30.1, 43.8 | 6.6 | 744, 1,447 |
| Candidate | 632 | **broken** | 1,108 | 9.70 | 114.3 | 0.43 | 2.47 | 2.15 | 1.97 | 5.21, 18.4, 30.5 | 5.7 | 772, 1,702 |
| 0.3.0 | 885 | **broken** | 1,396 | 10.19 | 137.0 | 0.15 | 2.53 | 2.15 | 2.55 | 1.90, 9.47, 19.9 | 5.8 | 807, 1,587 |
| Candidate | 38 | held | 1,499 | 12.96 | 115.7 | 0.94 | 2.93 | 2.63 | 3.36 | 0.32, 0.97, 2.2 | 4.8 | 799, 1,981 |
| 0.3.0 | 2 | held | 1,496 | 11.47 | 130.4 | 0.10 | 2.49 | 2.32 | 3.49 | 0.26, 2.02, 3.9 | 5.4 | 782, 1,624 |
| Candidate | 6 | held | 1,495 | 13.43 | 111.3 | 1.00 | 2.99 | 2.72 | 3.39 | 0.31, 1.23, 3.0 | 5.0 | 797, 2,043 |

Background work fell from 1.9 cores to 1.0. MB/s per core went from 101 to 113, but 0.3.0 also did better on this machine, 130 against 121, so the gap closed only from 16% to 13%. That rests on one calm run of 0.3.0 and two of the candidate.

Of the 1.7 extra cores that remain, 0.9 are merges, 0.5 flushes and 0.4 the protocol thread. The last was not profiled.
