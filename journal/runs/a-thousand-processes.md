# A thousand real processes

## The problem

[The design for 1,000 nodes](../decisions/one-judge-of-health.md) had run only in the simulation, where CPU is free. The aims were a start within 60 s and a cheap rest on a new bucket's limits,
and then 1.5 GB/s into 3,000 tables through three faults: a tenth of the nodes killed, their return, and a store process stalled for 5 s.

**The first aim was met. The second was missed, in the stall alone:** the last run kept every promise but the 10 s, which two tables passed by up to 0.8 s. The three before it failed, and were not checked.

## The rig

Each host is a VM with 8 vCPUs and 32 GB, whose network is a tunnel on those same cores. Each node was told that it had two cores and 4 GB. `measure.hosts` ran every host's part.
It has no controller: each host reads the same plan, and the hosts agree on a few times through the store. So it works under ssh or any other launcher.
Faults in bench's own workloads were not reused, since they need relays and signals on one machine.

A node's start costs about 4.6 CPU seconds. An idle one then uses 0.2 cores in its first 20 s, of which most is the compilers', and 0.03 after three minutes.
That is about a millisecond for each probe that it sends and answers. We left the probes alone, since fewer would delay every takeover.

## The runs

In the runs under load, the kill was at 20 s, the return at 45 s and the stall at 75 s, after a warm-up of 60 s. To save machine time, run 7 had them at 12, 34 and 58 s of 80, after 50 s. We ended runs 3, 5 and 6 once they had plainly failed.

| Run | Build | Nodes | Hosts for nodes, store, clients | What happened |
|---|---|---|---|---|
| 1, at rest | 7211e73 | 112 | 7, 3, 2 | Ready in 13.2 s. In 20 s of rest, 2.4 requests a second each, and 34 on the busiest key. |
| 2, a ninth of the load | 7211e73 | 112 | 7, 3, 2 | No healthy node was replaced. The nodes logged 8.7 s at worst to be visible, in the stall, and a store process had 8,804 files open. The check had not ended after three minutes. |
| 3, load | ee80fec | 1,000 | 63, 24, 14 | Collapsed at a quarter of the rate, before any fault |
| 4, at rest | ee80fec | 1,000 | 50, 4, none | Met the aim; see below |
| 5, load | 5020ba9, with letters kept together | 1,000 | 74, 32, 12 | Took the load and came through the kill and the return. Broke the 10 s in the stall. |
| 6, load | 68f8ba4 | 1,000 | 74, 32, 14 | Collapsed as the load neared its full rate, before any fault |
| 7, load | 0180121 | 1,000 | 63, 54, 14 | Took 1,500 MB/s through all three faults. Two tables broke the 10 s in the stall. |

### At rest

With the bucket limited to 3,500 writes and 5,500 reads a second, half of the nodes were ready in 14.8 s and all in 21.5 s. The hosts' cores were full meanwhile, and eight nodes were replaced in those seconds and joined again.
In the five minutes that followed, none was. A node made 2.20 requests a second, and the busiest 2.25. The most for one key in any one second was 55, for the list of table names.
The simulation had said 2.2 and 34.

### Run 5

The load ran on about 64 nodes. Bench had counted 182 GB acknowledged when its timed part ended, of about 189 offered. The nodes' hosts used about 3 of their 8 cores, the store's 2.1 and the clients' 2.7.

- **The kill** took 100 nodes, of which 8 were among the first 64 owners. The slowest takeover took 7.9 s, on a cold spare. Four live nodes gave way as stuttering. No node logged a row that took over 7.5 s to be visible.
- **The return** took 3 to 10 s, and no node was replaced.
- **The stall** drew 20,000 connections to the stalled process, which was its limit on files. For 15 s after it woke it could not open its own objects. Rows took up to 13.4 s, and 40 nodes gave way. The balancer made 590 moves in 30 s, where it makes about 50.
- One client host gave up writes after 90 s. It had lost 3 of its cores to the hypervisor, and resent 450,000 TCP segments where two healthy ones resent under 30,000. Another in the same state gave up none, so a fault in the client is not ruled out.

A stall of 5 s leaves almost no room even when nothing else goes wrong. A quiet table's row may already have waited 3.6 s for its tick, and the commit and the reader need about a second.

### Runs 3 and 6

In both, one store host lost 4 to 5 of its 8 cores to the hypervisor, and began to drop packets. Every log has segments on every store process, so all of them waited for that one.
Firth promises nothing in that state, but it made things worse, and did not recover while we watched.

| | Run 3 | Run 6 |
|---|---|---|
| Open files of a process on that host, before and at most | 2,000; 12,900 | 1,500; 10,800 |
| Open files of the other store processes, on average, at most | 13,600 | 7,900 |
| Times that a node dropped its state | 3,528 in 200 s | 187 in 70 s |
| Of those, for want of both a key and a witness | 2,157 | 1 |

The builds differ in placement too, and run 6 was shorter, so the table does not measure any one change. In run 6 the balancer made 723 moves in under a minute, the nodes' hosts filled up, and 80 nodes gave way as stuttering. The balancer now waits after a node has stood still for the store, and run 7's stall caused no move. A starved store host has not been tried again.

### Run 7

This had all the changes below, and 54 store hosts, which used 1.4 cores each. So it does not say which of the two helped. We started five spare hosts and left out the slowest, and no store host was starved.
All nodes were ready in 16.8 s, with no limit on the bucket, and none was replaced then. Of 168 million rows in 100,029 versions, none was lost, doubled or out of order.

| Span | Longest wait for an ack | Longest to be visible | Live nodes replaced |
|---|---|---|---|
| Warm-up and calm | 4.9 s | 5.3 s | 0 |
| 100 nodes killed | 10.0 s | 7.8 s | 0 |
| They return | 4.9 s | 5.0 s | 0 |
| A store process stalled | 9.9 s | **10.8 s** | 1 |

2,127 writes to two tables were late. For the worse of the two, the owner logged an upload of 9.7 s, so it waited almost twice the stall. We have not found why.
The stalled process had at most 10,428 files open, and a node 3,922. The generator sent 1% of the writes over 0.32 s late, so bench does not count the figures as those of the workload.

## What changed

| Seen | Change |
|---|---|
| The pool's limit of 1,024 was for each store process | It is now shared out among them, so the sum is bounded and a stalled one takes only its share. One common pool would have let it take all. |
| Each call to a dead node dialled it again | Redials wait, and share a budget of 200 a second. We did not limit the dials in flight, since a hundred silent machines would hold every slot for 3 s. |
| A node that met a stuck key read it five times a second, and had three witnesses read it four times at once | Its reads back off, and a witness sends one read ahead |
| One late witness made a node take a key that was stuck for everyone for a cut of its own | The same witness must be silent twice, and to a plain probe too |
| A stand-in process let connections take all its files | Past half it closes them after their answers or 2 s of silence, and accepts none past two thirds |
| Each list of a node's letters asked every store process | They are kept on one. That changes the default layout, so a store now keeps the one that it was made with. |
| The checker's downloads stalled until they timed out | It has at most 96 MB in flight. We inferred the cause. Run 7's check then read 150 GB in 164 s. |

The changes to reads of a stuck key, to witnesses and to the stand-in's files came after run 5. A process with 1,000 files, stopped while 3,000 connections arrived, answered them all.

## Wrong guesses

- We took the 895 nodes that dialled the dead in run 5 for witnesses. Witnesses are now asked only after the doubter's own probe, and in run 6 about as many still dialled. Each node is probed by eleven others, so most nodes probe one of any hundred.
- After run 3 we ranked the hosts by the CPU that they lost in a short test, and gave the best to the store. The host that failed in run 6 lost none until it was loaded. More store hosts, each with less to do, are what run 7 had.
- At first a crowded stand-in only stopped accepting. In the simulated `store-cut`, the dead connections of cut nodes then kept the others out, and 254,000 writes were given up. Closing silent ones brought that to none, though that scenario still breaks both time limits.
