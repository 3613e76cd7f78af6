# What cells had cost in CPU, and what is left to gain

## The problem

`fleet` took [105 MB/s for each node core](../runs/fleet-kill-beside-0.5.md), against 114 in 0.5.0. Its robots held 60,000 connections in place of 40,000, and the `background`, `store`, `io` and compiler threads all took more. The goals were 1.3 times 0.5.0's figure, and 1.4 times with gateways.

**The connections are explained, and mostly gone. Nothing else gave more than a few per cent, so both goals are missed.** [The timed runs](../runs/fleet-after-stray-dials.md) have the totals.

Unless a figure says otherwise, it is from one pair of builds that ran at the same time on five cores of a crowded machine. Pairs that fell behind are left out.

## The connections

There were two causes, and the first that we found was the smaller.

| Cause | Remedy | Connections on six nodes |
|---|---|---|
| A robot sends 1.5 to 3% of its writes to each of five nodes, for its quiet tables. That is about the 3% which earns a connection, and above the 1% which keeps one. | An owner also needs a twelfth of what the busiest owner gets. In seven cells the 3% still decides. | **Still 60,000** |
| A full node's acks ask the sender to connect to the owner. In 0.5.0 a client did so for an owner that had two writes in about 5 s. With [cells](connections-to-cells.md) its memory became two minutes, so nearly every owner qualified. Such a connection spared about one write, closed after 15 s, and was opened again. | The Java client ignores the request. Every owner that matters already has a connection. Nodes still send it, as 0.5.0's client depends on it. | 46,000 |

So a busy node made its clients dial, which is load that trouble adds. It showed only on a full machine: with cores to spare, a sixth of `fleet` on one node has no such acks.

**`background` seems to have been no regression.** It roughly follows the bytes that happen to be merged in the timed 30 s. In five turns 0.5.0 took 0.46 to 0.74 cores and merged 29 to 43 MB/s. The new build took 0.36 to 0.78 and merged 15 to 58. We had suspected the import's checks, which have not changed, and smaller flushes. Both builds flush about as many files.

## The profile

Per cent of the nodes' samples. The first column is a sixth of `fleet` on one node, and the second an eighth of `fleet-gateways` on two.

| Work | `fleet` | With gateways |
|---|---|---|
| The kernel: sending acks; reading sockets; sending to the store and to peers | 13.6; 6.0; 8.8 | 7.5; 4.3; 7.7 |
| Sleeping and waking | 3.9 | 5.4 |
| zstd | 9.0 | 6.8 |
| The rest of flushes | 13.7 | 16.6 |
| The protocol thread, with its system calls | 20.1 | 27.9 |
| The compilers | 7 to 8 | 6 to 7 |

No function of Firth's has over 3% by itself. Outside the kernel and zstd, the cost is mostly waiting for memory. On this VM a dependent read takes 250 to 290 ns, and an independent one 12.

## What was kept

| Change | Gain by itself |
|---|---|
| A flush fetches 32 runs' first lines with no branch between them, and a run carries what is needed of its share. The files are the same, byte for byte. | Flushing gateways' events: 5% and 6% in two turns within one JVM. Robots' events: none. Frames: 0 to 16%. That is about 1% of a node with gateways. |
| Six sites no longer make a capturing lambda for each write or piece, which under [the nodes' flags](compiler-limits.md) is a call into the JVM | Their samples fell from 138 to 53, of about 15,000 |
| A gateway's write ID is hashed once on each owner, and not once for each bucket | Hashing was 2% of the protocol thread. It was not timed again. |
| One timer checks all of a node's forwarding links | On ten nodes each node's timers fired 86 times a second for this, and now fire 10 times. See below. |

## What failed

| Trial | Result |
|---|---|
| Huge pages for the pool's blocks, by `madvise` | In C, a copy of 8 kB took 0.076 ns a byte against 0.105, and a dependent read 180 ns against 270. **The node took 0.3% less.** That is the third trial of huge pages with no gain. |
| Trap limits of 1, with no profile of branches, so that a takeover could throw no code away for a branch | The node's threads took 3.1% less, and its compilers took all of that back |
| The JVM's trap limits, with a middling amount of inlining | 4.7% less, and three times the compiling |
| Prefetching in stages, with runs as they were | Nothing for gateways. The wait was for a run's objects, and not for its rows. |
| Sorting the heaviest senders as primitives | Nothing |
| Generational Shenandoah for bench's clients | 3% more |
| G1 for bench's clients, with a young generation of 1.5 GB (d5d8be51, reverted) | On all of `fleet` the clients took 9.5 cores, against about 10.2 in earlier runs on another such machine. But in the two runs with a backlog, collecting took 2.9 and 3.0 cores, and 1% of writes were sent over 0.6 s late. Real robots do not pause together. |

## A wrong guess about 70 machines

On [separate machines](../runs/where-the-time-goes.md) every node's protocol thread takes at least 0.12 cores. Each forwarding link had a timer of its own, so a node with 69 links woke about 650 times a second, which was more than for everything else. We expected one timer to save half of the 0.12. **The nodes' protocol threads went from 12.4 cores to 12.0,** in one run each, with other changes between them.

That thread already takes 0.12 cores at 0.4 MB/s a node, and 0.17 at 21 MB/s. Ten lightly loaded nodes on one machine show what the fixed part is: long paths of code that run a few times a second, and so always from a cold cache. With only the quick compiler, probes were about a sixth of the thread, and JSON, much of it for those probes, another sixth. The rest was offers, commits, bundles and each segment's two calls, none over a tenth.

## What is left

| Option | Expected |
|---|---|
| Probes in binary, which leave out a record that the caller has | A tenth of a lightly loaded protocol thread |
| Coordinators' rows off the heap | With a backlog of gateways' writes, the nodes' collectors took 1.6 to 2.0 cores. Without one they take 0.2. The rows have five holders, so a wrong count would corrupt them. |
| Peers' rows read and written off the protocol thread | An eighth of that thread with gateways on six nodes, where it is the first thread to fill |
| Dealing out rows a column at a time | 2% of a node |
