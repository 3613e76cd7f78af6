# Failures in a row, and full CPUs

## The problem

After [tails and silent logs](failover-without-waiting.md), ten tests of the time limits and of health were still expected to fail. We traced the worst seeds of each.
Unless they say otherwise, the figures are the slowest row of a run in the simulation. Every change redraws the seeds, so counts that differ by a few differ by chance.

| Test | Before | After |
|---|---|---|
| Nine heirs are paused in turn | 60 of 60 seeds over 10 s, up to 15.1 s | None of 60, up to 9.1 s |
| Six committers are paused 2.6 s apart | 2 of 1,000, up to 11.2 s | None of 1,000, up to 9.8 s |
| The store refuses 70% of requests | 135 of 1,000, up to 17.3 s | None of 1,000, up to 9.0 s |
| An owner's puts fail after three losses | 30 of 30, up to 22.3 s | None of 30, up to 5.6 s |
| 350 busy tables on two nodes of 0.3 cores | 17.4 to 20.6 s in 8 seeds | 7.9 to 9.0 s in 6 |
| All nodes wait for cores in spells | Healthy nodes gave way | None does in 30 seeds |

Four still fail: see the end.

## Heirs report one thing

Heirs had claims on tables, turns of 3.5 s, longer turns when rescues were slow, and long rescues that reported each file. All four guessed whether another heir was still working.
Now each heir says so every 0.4 s. One that lives but cannot put its files gives way by itself, so no turn is needed for that.

| Step, with nine heirs paused | Median | Seeds over 10 s |
|---|---|---|
| Claims and turns | 12.6 s | 60 of 60 |
| One report, and eight reserves that read the log once an heir is lost | 9.5 s | 10 of 30 |
| Reports name the lost heirs, and reserves keep quiet | 8.5 s | 7 of 60 |
| A table's first heir is worked out from the ring, and not from who has spoken | 7.8 s | 0 of 60 |

Two mistakes, both caught by `LongRescueStoriesTest`. All heirs repeated a rescue of 35,000 files, so only work of under 1.5 s is now repeated by all.
And idle heirs that saw the first one die each found no other working, so they now wait 0.4 s after any change of heirs.

## Committers in turn

A successor needed about 2.9 s from its predecessor's pause to its first version, and a further pause in that time began it all again.

| Step | 2.6 s apart: p99, and seeds of 1,000 over 10 s | 2 s apart |
|---|---|---|
| Before | 9.2 s, 2 | 11.3 s, 21 of 1,000 |
| With the new heirs. Dead candidates get one trip after another has answered. A successor with overdue rows reads the log of an owner that is silent for one trip. | 9.6 s, 5 | 9.8 s, 5 of 1,000 |
| No rehearsal for overdue rows. A log is read again at once if its writer has been given a bucket since. A successor has 3 s for its first version. | 9.4 s, 1 | 9.9 s, 3 of 400, without the last |
| No read of the head on leaving a successor, and no probe of doubted candidates. Watchers read sooner. | 8.3 s, 0 | Not run |

## A store that refuses at random

Each request backed off for up to 0.4 s, which does not improve its chances when refusals are random. The budget of requests already lowers the rate where that helps.
So urgent requests now wait at most 20 ms while later tries are seen to succeed. That alone took the median from 7.9 to 4.8 s. A store that is down gives no successes, and gets the long pause as before.

## Too many tables

| Step | Slowest row, by seed |
|---|---|
| Before: 256 commits may always be owed | 17.4 to 20.6 s |
| 16 when the CPU is full | 11.3, 11.5, **66.9 and 127 s** |
| What was lately paid, divided by the CPU's use. A full node's slow puts are no hindrance. | 10.1 to 14.4 s |
| A write that waits for a read counts its table's commit as owed | 7.9 to 9.0 s |

In the run of the second row that we traced, a full node's puts queued on its own thread, and it gave way to a node that was as full.
The last row closed a hole: any number of tables were admitted while their first writes waited for their bucket records.

## Replacing a silent node sooner

A watcher times a silence from when it learns of the last heartbeat, and it first read the store 0.6 s after the last answer. It now reads after 0.4 s.
On a calm cluster of eight, the median of the longest wait went from 3.0 to 2.9 s for a pause, and is 1.2 s for a kill (100 seeds).
We left the 1.5 s of silence alone. Anything less shortens the stall that a healthy node survives, and we had no quiet machine on which to measure that.

## Rare seeds that later draws found

| Seeds over 10 s | Cause | Fix |
|---|---|---|
| Nine heirs: 5 of 400 | A second heir needed the new owner's word for the bucket, and that owner was offering to another committer | A tail records a time before its handover, which any heir can repeat. Then none of 250, up to 8.8 s. |
| A quarter of requests unanswered: 2 of 1,000 | One late heartbeat sent one flush to a successor, and the rest stayed with the committer | Flushes stay with a committer that answers probes |
| 70% refused: 1 of 1,000 | The committer's heartbeats did not land. They are too few to tell by themselves that the store is lossy. | They go by the node's other requests |

## Real processes

One run each, on six cores of a busy machine, before the first and last of those fixes. The workloads with faults ran two at a time.

| Workload | Longest wait | Longest invisible | Promises |
|---|---|---|---|
| `gateways/pause`, before this work | 5.96 s | 4.3 s | Held |
| `gateways/pause` | 4.59 s | 4.8 s | Held |
| `one-node` | 7.1 s | 6.4 s | Held |
| `second-failure` | 10.0 s | 6.3 s | Held |
| `store`, with its outages | 13.3 s | 13.1 s | Held |
| `many-nodes` | **43.5 s** | **25.8 s** | **Both limits missed** |
| `cuts` | | | Did not start, as no node could be reached through its relay |

In `pause`, senders' backlogs reached the coordinators 0.75 s after the new owners were ready. They are now let in during the takeover.
The misses that we looked at in `many-nodes` followed the killing of all six nodes. Six cold processes then shared the cores with another cluster, and took 8 to 12 s for each takeover.
Some rescues were repeated, as a bundle's outcome took over 3.5 s to read. We have not shown that the CPU alone explains it.

## What still fails

| Test | Why |
|---|---|
| Half of the store stalls for 9.5 s | The store leaves no time. Even with no tick, a row needs three trips in turn, up to 0.6 s. If the stall catches the last, the row is 10.1 s old when it ends. |
| A third of the nodes with many tables are cut from the store | The two that are left have 0.2 cores each and are 85% busy beforehand. Before this work, two such nodes missed the 15 s in 3 of 8 seeds with no fault. Waits fell from 32-90 s to 11-18 s, and rows from 9.4-69 s to 8.7-11.6 s. Loads of tables make about a third of the requests meanwhile. Holding those back would only move the delay to the readers. |
| A split of nodes with 0.04 cores | With no fault, their rows take 3.7 to 13.0 s. A full node no longer reads a live owner's log or passes over a slow committer, which took the median from 20.7 to 16.2 s. |
| Quiet tables in a flood | Not shown to be impossible, and not improved. Their p99 is about 3 s, of which 2.1 s pass on the node. The kernel's work for the flood takes 1.25 of each node's 2 cores. |

## Size

The report removed 69 lines more than it added, and one `Timing` 52. `cluster` and `tables` still have about 43,600 lines, against a goal of 34,900.
Failover cannot close that gap: all of `recovery` is about 2,400 lines. We did not gather the mending of old stores into one migration, which would move lines and remove few.
