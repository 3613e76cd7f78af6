# `fleet-night` on 70 machines, with a store that keeps its latency

## The question

[Seven runs](cells-on-separate-machines.md) ended when the stand-in store fell behind. With [the rig mended](stand-in-on-separate-machines.md), what is left that breaks the limits?

## Method

As before: 70 nodes on VMs of 2 vCPUs, which were not chosen, and 90 s of warm-up. Of 110 VMs of 4 vCPUs, the 64 with the least stolen time held the store, and the next 22 the clients. Copies ran at 80 MB/s. The owner of `frames_0`'s hottest bucket is paused at 20 s for 30 s. Its committer is killed at 75 s for 10 s, and seven nodes at 110 s for 15 s. Each run is reported.

The choice helps, but does not last. One store machine that had lost 1% of its time in the test lost 60% throughout run 8, and two nodes' machines lost half.

## Run 8, at 6bf98e31

| | |
|---|---|
| Taken | 1,411 of 1,500 MB/s, beside all three imports |
| Checked | 328 million rows and 39,444 versions. **None was lost or doubled,** after 516 moves with tails. |
| Rows visible | p50 3.1 s, p99 7.1 s, **longest 11.3 s** |
| Robots' acks | p50 0.8 s, p99 13.8 s, **longest 49 s** |
| Gateways' acks | p50 1.3 s, p99 31 s. **5,138 writes were shed or given up after 90 s.** |
| Nodes | 34.6 cores. Their machines were 37% idle. None gave up its place. |

It did not collapse, and four of five cells paid off each fault's backlog in about 20 s. What broke the limits:

- **The hot bucket.** It is offered 45 MB/s. From 125 s its owner held nothing else, ran 0.32 cores on a machine that was 36% idle, and took 45 MB/s. So it never paid off a backlog, and every gateway of that table waited behind it.
- **Writes waited 15 to 26 s before any fault,** from 1,300 MB/s on, while the planner made 230 handovers in a minute.
- **A node's threads wait for a core two or three times as long as they run,** on a machine that is 40% idle. The network's tunnel takes more CPU than the node. So the node's own figures say little about its room.
- **After the pause, the hot table's rows waited for a takeover of 4.0 s and then for its tail,** which is about 150 MB.

## One cell

The next question: without shared flushes, and with a window that never shuts, does the hot bucket's owner pay off a backlog? One cell answers that at a sixth of the cost: 16 nodes with `frames_0`, `frames_7` and a fifth of the light tables, all 40,000 robots and 200 gateways, and a tenth of the imports. The faults come at 20, 65 and 95 s, and the last kills two nodes.

At 05f69b4d it took all 428 MB/s. The longest wait was 8.7 s at the pause, 4.9 and 5.1 s at the kills, and about 2 s otherwise. Its rows were not checked. That cost 12 core-hours. Does the same hold with five cells, whose nodes share tables and the store?

## Run 9, at 7c303a99

The hosts were more crowded: the nodes' machines lost 13% of their time at the median and 42% at worst, and two of the store's 56 lost 60%. It took 1,450 MB/s. Robots recovered, with a longest wait of 18 s. **The gateways of `frames_0` did not:** their wait grew by 0.35 s each second, to 90 s. Rows took up to 13.8 s, when an import's burst met those two store machines and single uploads took 9 s. I stopped it without a check of rows.

That table's cell had 12 nodes at 30 to 56 MB/s, while the cells of events had 15 to 17 at 12 MB/s. All reported a fullness of 0.35 to 0.66. One node with 42% of its time stolen held senders back for 51 s, and was never relieved. **The JVM counts stolen time as idle,** so the starved node looked roomy. Nodes now take it off their cores.

## A cell that is too small

Does the window need to shrink when a node is late? Twelve nodes took the one cell's load for 80 s, three times in turn on the same machines, at dc75cc82.

| Trial | MB/s of 428 | Longest wait | Slowest rows |
|---|---|---|---|
| As it was | 400 | 49 s | 8.6 s |
| Lateness does not divide the window | 320 | 87 s | 13.0 s |
| And a node that holds senders back counts as full | 330 | 71 s | 11.3 s |

I had expected both to help. The comparison is spoilt, since one machine's stolen time rose from 9% to 50% after the first. But without the division that node's log queued for 2 to 2.8 s, and every bundle waited for it. So the log's delay still divides the window.

All three showed that **the planner did not relieve a full node during a backlog.** The hot bucket's heir took 99 MB/s at a fullness of 0.91 for over 30 s, beside nodes at 0.5. A good machine took 67 MB/s while 74% busy.

## Run 10

The question: once nodes count stolen time, lightly loaded nodes relieve a full one at once, slow files are put again sooner and merges yield, does the hottest table's cell keep up?

At bb3d5a48 **it took all 1,500 MB/s, and paid off every backlog.** Both limits still broke. I stopped it without a check of rows.

| | Robots' longest wait | Gateways' | Slowest rows |
|---|---|---|---|
| Before any fault, with the first import | 9.4 s | **27.8 s** | 8.1 s |
| After the pause | 12.5 s | **30.2 s** | **11.1 s** |
| After the committer's kill | 11.5 s | **17.7 s** | 8.5 s |
| After the seven kills | 8.2 s | **19.2 s** | 9.96 s |

Gateways waited two or three times as long as the same table's robots, on machines that were 60 to 80% busy. In a backlog every coordinator made about 1.3 bundles a second, whatever its load, and a bundle holds at most 16 MiB. That is 21 MB/s, which a node with two or three of a table's coordinating buckets is offered anyway.

## Run 11

The question: is that the limit? Here the 16 MiB apply to each owner's part, and a bundle may hold three times as much.

**It did not help, and I took it back.** The hosts were as crowded as in run 9, with 13% stolen at the median and 49% at worst, so the runs cannot be ranked exactly. It took 1,465 MB/s. Gateways waited up to 66 s, robots 33 s, and rows 11.5 s. Coordinators made 0.3 bundles a second, so they carried no more than before. Rows were not checked.

So the size of a bundle was a wrong guess: coordinators wait for room at one owner. That was the hot bucket's heir, which held little else, lost 21% of its time and was full at 60 MB/s. With 45 MB/s offered, it pays off a second of backlog in three. Its log also shows the table stopped as late for seconds after the takeover, which lengthens the outage that it has to pay off.

## Run 12

The last question: with every change of this stretch in, are all rows right, and what are the exact figures?

At 1b4b8247, on crowded hosts again. **None of 329 million rows in 39,205 versions was lost or doubled,** after 889 moves. Both limits broke, the 15 s in ten tables and first in the warm-up.

| | Median | p99 | Longest |
|---|---|---|---|
| Robots' acks | 1.35 s | 8.5 s | **22.3 s** |
| Gateways' acks | 3.2 s | 34.7 s | **89.6 s,** and 603 writes were shed or given up |
| From ack to visible | 3.1 s | 8.3 s | **11.9 s** |

## What the five runs show

| Run | Stolen from the median node; the worst | Nodes' machines not idle, median | MB/s | Longest wait | Slowest rows |
|---|---|---|---|---|---|
| 8, before these changes | 7%; 50% | 68% | 1,411 | 90 s | 11.3 s |
| 9 | 13%; 42% | 73% | 1,450 | 90 s | 13.8 s |
| 10 | 8%; 43% | 66% | 1,500 | 30 s | 11.1 s |
| 11 | 13%; 49% | 72% | 1,465 | 66 s | 11.5 s |
| 12 | 13%; 41% | 74% | 1,453 | 90 s | 11.9 s |

Rows of runs 9 to 11 are as the nodes logged them, which errs upward. Their robots' waits are from each client's slowest write in each second, so a gateway can hide a slower robot.

**No run kept either limit, and none collapsed.** Runs 8 and 10 had like hosts, so that pair shows what the changes gained together. On the more crowded hosts they gained nothing that these runs can show. What each gained alone was measured only in the simulation. None of the runs counts, as the clients' machines sent late too.

What stands in the way, largest first:

1. **A gateway's write waits for the fullest of its 13 owners,** and on these hosts each cell has one at 90% for most of the run. Robots wait only for their own owner. So 26 to 34% of idle time on average is no reserve.
2. **The planner finds a starved node late, and moves too much.** It goes by CPU, of which a third is the same at any load. It resized cells 8 to 11 times in a run and made about 800 handovers, each of which stops a table's gateways for 1 to 3 s. In run 12 one node kept writes waiting for 30 s through the end of the warm-up. No run has tried a planner that holds still.
3. **The hot bucket fills most of a machine.** Its heir gets it on top of its own load, and is relieved 10 to 30 s later. No node is kept free for it.
4. **One heir reads and rewrites the hot table's tail.** That is what takes its rows over 10 s after the pause, in every run.

These runs, with the three small clusters, took about 550 core-hours.
