# One budget of calls for a node's bundles, and other tries at `fleet-gateways`

**`fleet-gateways` still does not fit on one machine.** The changes here gain a few per cent, where it lacks about a fifth.

## The problem

A sixth of the workload on two nodes keeps every promise at 110 MB/s a core. Six times its cores would be 24 of 32, with the clients and the store. Yet the whole takes only 1,100 to 1,300 MB/s.

I sampled every thread of the whole on a 32-vCPU machine, and stopped each run before its check of rows. The build had only the first two changes below. Figures are cores, one run each.

| Offered, MB/s | Memory of a node | Taken, MB/s | Nodes | Protocol | Flushes | Compaction | Collector | Clients | Store |
|---|---|---|---|---|---|---|---|---|---|
| `fleet`, 1,500, on another such machine | 4 GB | 1,502 | 11.9 | 2.6 | 2.6 | 0.3 | 0.1 | 9.4 | 3.1 |
| 1,125 | 3 GB | 1,077 | 15.5 | 3.7 | 3.0 | 1.7 | 1.4 | 7.2 | 3.0 |
| 1,500 | 4 GB | 1,230 | 15.5 | 3.8 | 3.4 | 1.1 | 1.3 | 9.8 | 3.4 |
| 1,500 | 8 GB | 1,102 | 15.1 | 3.8 | 3.5 | 0.6 | 0.8 | 10.3 | 3.3 |

Five more runs, on a host that withheld 4 to 16 cores, took 237 to 889 MB/s. They say nothing about the code.

So the nodes fall behind at three quarters of the load, while the machine has six cores idle. The sixth had hidden three costs:

- **Calls.** They grow with coordinators times owners, and two nodes have few. By arithmetic, six make about 17,000 a second.
- **Runs of one row.** A gateway's write has one row for each key, and a robot's has twenty. Sorting a flush and merging files both cost by the run. In a profile, fetching scattered rows was a fifth of the flush threads, and moving runs half of compaction.
- **Rows on the heap.** Coordinators keep writes there, and merges their inputs. With a backlog, about 70% of the heap survived a collection, and a node collected 100 to 136 times where `fleet`'s do 37 times.

## What was changed

The last four were profiled together, on a tenth of the load and four nodes, beside other work. That is one run before and one after, and threads that did not change drifted by 4%.

| Change | Gain |
|---|---|
| A table's coordinators own adjacent buckets | A bug: evenly spaced buckets all had one owner on 2 or 4 nodes, and for small writes on 8 or 16 too. Not timed. |
| A client's tick skips lanes that only wait for answers | Ticks were 644 of 6,664 samples of clients with a backlog. Not profiled again under one. |
| **A node pauses 3 ms for each owner that it proposes to, over all its tables.** That replaces a pause for each table, and the owners' advice. | Protocol threads 4,537 to 4,300 samples; their small sends 217 to 148 |
| Merges do not count the levels of a column without nulls | Counting was 200 of 1,464 samples of compaction. The two runs did different merges, so they cannot show the gain. |
| Compiled code no longer starts a marking cycle | One such cycle had shrunk a busy heap from 686 to 368 MB. Cycles of four nodes fell from 13 to 3, and collectors from 570 to 468 samples. |
| Three bounds checks are always inlined | None that could be told from noise |

## Wrong guesses

- I thought that the calls were most of the protocol threads' work. Making about half as many saved a twentieth. The profile is flat, and no function has over 5%.
- I thought that memory was the limit. Twice as much nearly halved the collector's work, and took less.
- On six starved cores the compilers were 22% of the nodes, so I suspected a cold start. On the whole machine they were 5%.

## What is left

| Option | Expected |
|---|---|
| Keep coordinators' rows and merges' inputs off the heap | Up to 1.2 cores |
| Sort a flush by bucket before key | Sorting would stay in the cache, but a query for one key would read more row groups |
| Merge a column at a time, from a list of runs | Part of compaction's half |
| A second protocol thread | The busiest node's may be the limit. I sampled only the sum over nodes. |
