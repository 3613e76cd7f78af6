# The puts of a large cluster

## The problem

Release 0.1 made about 2,500 puts a second for `fleet` on 70 nodes, and 660 for the same load on six. We wanted 1,500. The simulation with costs now counts them by kind.

| Puts a second | Before, in `peak` | Now, in `fleet` |
|---|---|---|
| Log segments | 952 | 257 |
| Data files, with compaction's | 523 | 535 |
| Manifests, their lists and metadata files | 350 | 375 |
| Heartbeats | 169 | 164 |
| Heads | 110 | 123 |
| Write IDs and holdings | 42 | 38 |
| All | 2,160 | 1,492 |

## Options

| Option | Verdict |
|---|---|
| Flush a spread table's light buckets on every other tick | It would save up to 200. But those rows may also have to wait out another owner's death, and the 10 s have no room for both. |
| Let a busy log stand in for heartbeats | Up to 160, for a change to how every death is noticed. Not built. |
| Fill owners to 60% from the start | About 160 by our estimate, and nothing on real machines, which were 70% busy. |
| Close a segment only when it is worth its put, in any cluster | A light load on two nodes would wait half as long again for each acknowledgement, to save $330 a month. |
| Close segments less often the more nodes there are | Chosen. Under 32 nodes nothing changes. |

A segment is left open for whole beats of 60 ms, so the threads that read connections keep their rhythm, and asks and pings wait no longer.

## What it costs

The median acknowledgement in `peak` went from 0.21 to 0.34 s, and the p99 of buckets that did not move from 0.67 to 0.82 s. The slowest writes are those to quiet tables, of which the sample has twice the real share.
So the real p99 should be lower, but it has not been measured.

A writer catches up in several batches, one after the other, so a node that has just been given buckets, or has a backlog, keeps the full rate. Over four runs, that took the seconds in which some write had waited
over 2 s after the seven kills from 27 to 14.

The longest wait, after the hot owner's pause, seemed to have risen by a second. But one seed varies by that much from build to build. On one build and four seeds it was 6.0, 5.8, 5.7 and 6.0 s with segments of 60 ms, and 5.1, 4.7, 5.7 and 6.4 s with these.

## For each node

With 20 MB/s and four quiet tables for each node, and a reader polling every table:

| Nodes | Puts a second from each | Gets |
|---|---|---|
| 8 | 31 | 11 |
| 64 | 19 | 16 |

We did not look into why the gets rise. A put costs as much as twelve of them.

## What still grows

We went through the list in [the architecture](../../docs/architecture.md#what-grows-with-the-cluster) for 1,000 nodes and 3,000 tables, by reading the code, and changed none of it.
Ranking 1,000 nodes for a table takes under a millisecond by our estimate, and is done only when a bucket or a committer needs a node. A change of the roster gives nearly every table another node to compact it,
but that is three tables for each node. What did matter was that small tables were spread over all nodes, and that every owner surveyed eight random ones every two seconds. An owner with room now asks every 15 s, and a spare never.
