# A full node must get cheaper for each write

## The problem

The [flow controller](one-flow-controller.md) kept the 10 s and broke the 15 s: 30.6 s at peak on 70 small machines, and a `fleet-kill` that never recovered. It broke the rule that it was built on, that trouble never adds load.

On the 70 machines, the node that kept writers waiting spent 22% of its CPU in user code, 52% in the kernel and 22% in the hypervisor. On a later run a node's process took 0.42 cores, and its machine's network 0.95.
So the cost is in packets. A robot writes 10 kB to one bucket about once in three seconds, which is two messages. Once its bucket was crowded, the same write took four, and two more for every 2 s that its ask waited.
With 6,900 such senders for each node, repeated asks alone came to more messages than the calm load.

## Options

| Option | Verdict |
|---|---|
| A horizon, "only writes made before T" | Not built. It costs no frames, but a sender hears of it only in acks, three seconds apart. |
| Stop reading, and let TCP hold senders back | Not built. It is the cheapest, but a quiet table then waits behind a flood in the same connection. |
| Ask for a whole connection, not for each bucket | Not built. Room is shared by table, so the grant would have to be split again. |
| One small batch out for each bucket, and asks only for more than 64 kB | Chosen. The ack paces the sender, and an ask always covers several writes. |
| A busy node has its senders linger | Chosen. More load then means fewer packets for each write. |

## What each change gained

Simulated `overload` offers three times what six small nodes can take. Each row adds to the one above, over two to four seeds.

| Change | MB/s | Quiet tables' ack p99 | Bytes received twice |
|---|---|---|---|
| Before | 239 to 270 | 4.6 to 5.3 s | 1.0 to 3.1% |
| Small batches go unasked; shares that have arrived stay for 15 s; old asks are repeated less often | 271 to 285 | 4.9 to 5.3 s | 0 to 0.3% |
| Lingering of up to 0.3 s, and [a new placement](placement-by-offered-load.md) | 346 to 353 | 4.4 to 4.8 s | 0 |
| 256 kB and 1 s may go unasked, not 1 MiB and 2 s | 359 to 364 | 2.1 s | 0 |
| Instead 128 kB and 1 s; 64 kB and 0.7 s | 361 to 370 | 1.9 to 2.0 s | 0 |

The third row flatters lingering. It also changed the simulation, which now counts frames that are written together as one message. At the old price, a later build took 266 MB/s there, and at the new one 367. Ten real two-core machines took 250 MB/s, in one run each:

| Lingering | Machines busy | Ack p50, p99 | Longest wait after a kill |
|---|---|---|---|
| None, on the code before | 69% | 0.24, 1.2 s | 4.9 s |
| By the process's share of the CPU | 68% | 0.25, 1.4 s | 5.3 s |
| Always 0.3 s | 59% | 0.47, 0.9 s | 4.0 s |

So it saves about a seventh of the machine, not the third of the model. The middle row did nothing, because the network's CPU is charged to no process and the node thought itself 38% busy. Lingering now goes by the machine's utilization, from 60%.

## The queue in the sockets

Two real nodes on one core were offered 1,000 MB/s, two to three times what they can take. A trace showed 150 to 200 MB granted and not yet read, which is a second of the node's work, while admission saw nothing wrong.
The limit on granted bytes followed the idle CPU, and the meter could not see that the two shared a core.

| Limit on what is granted and on its way | MB/s | Quiet tables' ack p99 |
|---|---|---|
| By idle CPU | 469, 392 | 2.1, 1.3 s |
| The same, but a seventh of it while reading is late | 340 | 4.6 s |
| Also shrinking while reading is late, and growing slowly otherwise (42eda73) | 478, 281 | 0.9, 1.5 s |

Other work shared the machine, and one build differs from itself as much as the builds differ. We chose the last because it acts on the delay itself, though these runs did not prove it better. That was a mistake; see [the peak run](#the-peak-run).
In the simulation no such limit changes anything, from 0.05 to 0.75 s of grants. There the queue is in the kernel, and half of a quiet write's 2 s is its log put on a machine that is 95% busy.
Holding the machine to 80% might meet the aim of 1 s, but would take that capacity from every recovery. We did not build it.

## Two faults that only real processes showed

We ran `fleet-kill` at a third of its size on 12 cores, and printed every write that was over 9 s old.

- **A late commit sent shares through the store.** A commit call that took 1.2 s cast doubt on a node, and every share for it then travelled in letters, was called back, and was sent again. Shares now leave a link only when that link has failed.
  One run before this had 136 writes to one table wait 20 s, until the load ended. We did not see that again, and did not prove this to be its cause.
- **A second silence.** A client leaves a paused owner after 2 s. If the node that it goes to had not written to that owner lately, it waited 2 s more. It now reads the owner's record after 0.6 s without any answer.

## The peak run

All runs are on two-core nodes, with a pause of the hot owner, a committer killed, and then a tenth of the nodes.

| Run | Code | Longest wait | Verdict |
|---|---|---|---|
| 500 MB/s on 24 nodes | b9ed53f, before the shrinking limit | 9.5 s | Held, and counts |
| 1,500 MB/s on 70 | 71afd3cc, with it | 29.9 s | **Broke the 15 s** |
| 500 MB/s on 20 | d22d8399, without it | 7.1 s | Held, and counts |

In the peak run, one table's wait grew by 0.8 s each second, starting before any fault near it. One node was 85 to 95% busy for that whole time and gave no bucket away. Its counters fit its taking 23 of the 32 MB/s offered, though it took 36 afterwards.
We have no trace from inside it, so both causes are inferred:

- **Asks starved.** Small shares come unasked, so a limit on grants falls on the hottest bucket alone. At its floor it allowed 6 MB on the way, and granted shares lingered too. That gives about the 3 MB/s that the bucket got.
- **The balancer stood still.** We had made late reading count as being *behind*, to hold upkeep back. The balancer takes a node that is behind and slow for one that the store has stalled, and waits 15 s.

Both are undone, and granted shares no longer linger. We added a mechanism on the evidence of noisy runs, between a rehearsal and the run that it was rehearsing. The simulation could not object, since its queue is in the kernel and its reads are rarely late.
The third run does not show the fix, as the code with the fault was never run at that size.

Of the peak run's other figures: 12% of the writes were forwarded before the seven kills and 19% after, the nodes made 1,570 to 1,700 puts a second, and there were 334 handovers.
Waits also reached 8.5 s before the first fault, as the load ramped up.

## What limits `fleet-kill`

At a fifth of its size on 12 cores, the machine goes from 6 busy cores to all 12 in the second of the kill. The survivors' compilers take 1.5 to 2.3 cores for code that runs for the first time, the import that starts then takes about 2,
and each protocol thread runs for 35% of the time and waits for a core for 45%. Admission holds nothing back in those seconds. The takeover took 2.0 to 2.5 s, and the longest wait was 4.4 s.
We first blamed pauses for the collector, which are a tenth of the time.

At a third of its size the machine is nearly full before the kill. The longest wait was 18.0 s before these changes. With the first two of them it was 7.2, 7.5, 7.5, 8.6, 8.8, 13.4 and 21.2 s, and with the letters fixed 7.2, 9.3 and 17.3 s.
Other work shared the cores' second threads, and bench counted none of these runs.

At full size on a quiet 32-vCPU machine, 2ca84e23, which has the shrinking limit, broke the 15 s in three runs of three ([calm-path.md](calm-path.md)). We then ran 24395c74, without it, in turn with bc766b17, which also lets the second compiler have all of a node's code:

| Build | Longest wait | Other nodes' ack p99 | Node cores |
|---|---|---|---|
| 24395c74 | **16.0**, 6.9, 6.5 s | 7.7, 3.0, 2.9 s | 12.8, 12.4, 12.1 |
| bc766b17 | 7.6, 7.6, 5.6 s | 3.3, 3.2, 2.0 s | 12.4, 12.3, 12.2 |

In the first run the machine waited 77 s for its host's CPUs, and in the others 2 to 14 s. Apart from that run the builds do not differ, so the compiler's directives stay.
