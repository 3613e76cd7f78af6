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
