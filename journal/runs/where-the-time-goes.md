# Where the time of the main job goes

`fleet-night` at full size: 1.5 GB/s from 40,000 robots and 200 gateways into 300 tables for 150 s, beside three imports of 45 GB, on 70 machines of 2 vCPUs. [The runs](cells-on-separate-machines.md) have the method. **Run 1** (dca3f28f) is the only one that went to its end. **Run 5** (d837b54f, with the planner of 3dc52af0) is the best, and its figures are of the 27 s at full load before its first fault, unless they name one.

| | Limit | Run 1 | Run 5 | Why the last were last |
|---|---|---|---|---|
| **The job** | | | | |
| MB/s taken, of 1,500 offered | 4,300 | 839 | 1,496, and 180 at its worst later | Waiting for others: see below |
| Cores of the nodes' machines for 1,500 MB/s | 44 | 135, scaled up | 76 | |
| **Phases:** half, 90%, last | | | | |
| Nodes are ready | About 3 s | 6.4, 8.0, 10.2 s | | Not traced |
| The first import's workers have reported | 5 s | 44, 74, 196 s | The last at about 105 s | A slower machine, probably: one client's host withheld 52% of its time, and each client has a fixed share of the workers. That client was also the last in the check of rows. |
| A paused node's buckets are taken over | 1.5 s | | 3.7, 6.0, 6.0 s | 2.2 s to notice, and then a fault: one machine of the store was saturated |
| A killed node's buckets are taken over | 1.1 s | | 1.8, 4.3, 4.3 s | Not traced |
| **Requests:** typical, slowest 1% | | | | |
| A put | 0.13, 0.2 s | 0.16, 1.0 s | 0.16, 1.2 s | Large files at 50 MB/s, and the store's slow puts |
| An ack, at the client | 0.16, 0.25 s | 2.4, 54 s | | A backlog that grew all the time |
| An ack, at the node | 0.16, 0.25 s | 1.0, 7 s | 0.6, 1.7 s | Waiting for others: a bundle needs 14 owners' puts, and later writes wait behind it |
| From ack to visible | 1.5, 2.5 s | 4.0, 14 s | 2.6 s, as the mean of flushes' oldest rows | Waiting for others: in run 1, late flushes spent 0.4 s on themselves and 5.8 s on the version |
| **The nodes' machines,** share of their time | | | | |
| Computing, outside the kernel | | 23% | 21% | |
| In the kernel: mostly sending and receiving | | 31% | 33% | |
| On disk | | 0% | 0% | |
| Withheld by the host | | 15% | 5% | |
| Waiting | | 31% | 41% | In run 1, for room at owners and for unhedged puts. In run 5, for more load. |
| Not idle: median machine, 90%, fullest | | 71, 82, 91% | 57, 73, 80% | More work: the fullest took 44 MB/s, twice the mean |
| **The store's machines:** not idle, median and fullest | | 60, 86% | 31, 58%; later 80% in one | A slower machine: its host withheld 63% |

Run 1's puts and acks at the node are of the 38 s before its first fault. In run 5 the node processes used 31 of those 76 cores: the protocol thread 10.4, compilers 5.1, flushes 3.9, streams 3.0, merges 2.7 and the store's client 2.5. The rest is mostly the network's tunnel.

## How the limits were counted

- **Cores.** Each byte arrives once, and 46% go on to another owner. It is sent to the log and, as 0.95 bytes, to a file. At the tunnel's measured 5.5 ms for each MB received and 3.2 ms for each sent, that is 23.6 cores. A packet each way for 75,000 robots' writes a second, at 0.1 ms, is 15. A bare C loop needs 5.0 for the rest. The hosts leave about 126 of the 140 cores, which would carry 4,300 MB/s.
- **Acks, rows and takeovers** come from a model of the protocol's trips to the store, with no CPU and no queues. The typical time to be visible is half a tick and a commit. A start is one JVM's and a few trips.
- **An import** is two files of 112 MB in turn, at 50 MB/s. The job asks only for 50 s.

## What follows

At full load with no fault, the machines are within twice the limit and mostly wait. So less CPU would not make the limits hold. What breaks them is the tail: a cell goes at the pace of its slowest owner, every log meets the store's slowest machine every few seconds, and Firth then adds reads, hedges, moves and takeovers to the load. That comes first. The protocol thread and the compilers, at half of a node's own CPU, come second.

## Again, once a cluster catches up

These are [runs 10 and 12](a-steady-store-on-70-machines.md), over all 150 s and their faults. They ran nearly the same code, on quieter and on more crowded hosts.

| | Limit | Run 10 | Run 12 | Why the last were last |
|---|---|---|---|---|
| MB/s taken, of 1,500 | 4,300 | 1,500 | 1,453 | Waiting for a cell's fullest owner |
| Cores of the nodes' machines, without stolen time | 44 | 77 | 81 | |
| Nodes are ready: half, last | About 3 s | 6.3, 9.9 s | 6.1, 9.4 s | Not traced |
| A paused node's buckets are taken over, from its freeze: first, last | 1.1 s | 0.9, 3.3 s | 0.9, 2.6 s | More work: the hot table's bundles are decided first |
| Seven killed nodes' buckets: first, last | 1.1 s | 0.8, 3.6 s | 1.1, 4.0 s | Not traced |
| A put: typical, slowest 1% | 0.13, 0.2 s | 0.16, 1.1 s | 0.17, 1.3 s | Large files, and starved machines of the store |
| An ack, at the node | 0.16, 0.25 s | 0.7, 4 s | 1.0, 6 s | Waiting for others: bundles, and room |
| A flush's oldest row, from ack to visible | 1.5, 2.5 s | 2.6, 7 s | 2.7, 7.5 s | Waiting for the slowest owner's flush |
| The nodes' machines: computing, kernel, stolen, idle | | 20, 35, 10, 34% | 23, 35, 16, 26% | |
| Not idle: median machine, 90%, fullest | | 66, 73, 77% | 74, 80, 84% | The load is even over the whole run, but in any 10 s some machine is at 90% or more |

The node processes used 32 and 36 cores. The protocol thread took 11.2 and 11.6 of those, compilers 4.9 and 5.1, flushes 3.8 and 4.5, streams 2.9 and 3.5, and merges 2.5 and 3.4. The machines are within twice the limit in CPU, and acks are four to six times theirs.
