# Keeping the 10 s on a node that cannot keep up

## The problem

On 106 small machines, the node that inherited the hottest bucket ran out of CPU. Its rows took 47 s to become visible, its
writes 92 s to be acknowledged, and it logged nothing. Backpressure had passed its test, a flood of one table on a fast machine,
because there memory filled first. It looked at memory, at one table's age and at the queue for encoding, and at nothing else.

Two rigs reproduced it on one machine. Each figure is one run, on eight cores of a machine that was busy with other work, and
other changes were making nodes cheaper meanwhile. So the order of the rows means more than their numbers.

- **A slow link** (`workloads/faults/slow-link.json`). The hot node's link to the store drops at once to 25 MB/s, where it needs about 90.
- **A cold, starved node.** Two nodes, each held to one core, get a seventh of `fleet` 5 s after they start.

The first thing built was a log line that says where a late flush's time went. It showed that the two rigs failed differently:
one spent 14 to 21 s uploading, the other 4 to 9 s committing.

## The slow link

| Step | Longest to be visible | Quiet tables' longest wait |
|---|---|---|
| Before | 22.6 s | 23.2 s |
| Late uploads count as pressure; a window on the log; few hedges at once | 23.6 s | 34.9 s |
| The log yields to late uploads; a strained node takes no buckets; progress is noted each 1 MB, not each 4 | 12.8 s | 15.2 s |
| The client's refused lanes wait in line | 13.8 s | 15.7 s |
| At most 8 unanswered log puts; no hedges once several requests are late | 7.6, 9.5 and 12.1 s | 24.4, 31.2 and 15.2 s |
| Patience for each write; no move while behind; the oldest upload first | 9.5 s | 5.9 s |

The first attempt made things worse, and each later step came from a trace of what the node was really doing.

- **TCP shares a link by connection.** The log kept 19 small puts going, so the one large flush, which held the oldest rows, got a twentieth
  of the link. Then it was hedged twice, and started again from its first byte.
- **The balancer fed the sick node.** A node that refuses writes shows a low load, so the others gave it 54 more buckets. Refused writes now count as load.
- **A planned move from a node that is behind** stopped its buckets for 10 to 21 s, as it must wait for the late flush.
- **The client could wait for ever.** Its patience grew with each timeout, and fell back with any acknowledgement. A robot that also wrote to a healthy node
  therefore left the slow one after 1.75 s, every time, just before its answer came. That is the likeliest cause of the 92 s. A write's patience now grows with its own age.

Later runs gave 10.7, 8.9 and 10.8 s. We had put that down to arithmetic, and thought that only pausing uploads under way could cure it. A trace of every upload
showed otherwise. The oldest flush, of 30 MB, took 8.7 s, in which the link had room for 217 MB. Newer flushes were let go after waiting 3 s, and took their shares of the link while it was still
under way. And by the code, any small request that was on time switched hedging back on, though on a full link small requests always are.

Now a flush waits until its own rows are 6 s old, and only a large request that is on time lets large ones be hedged. Ten runs of the test's first 22 s, two at a time on an 8-vCPU VM, took
5.9 to 8.8 s. The spread is where the drop falls in the busiest table's tick. The two changes were not measured apart.

Those short runs hid a second fault. In the whole test, a quiet table's write waited 18.7 s. We inferred from the acknowledgements, which came in bunches 6 s apart, that the log's own queue had grown long,
and the code gave two ways for that. A table is refused by its share of the backlog, so the longer deferral let the lesser floods put more in the log. And on a slow link two large puts that end together make one second look fast.
Now a full link refuses every table that holds over 2 MB, and the window of a strained node counts up to 16 MB less.

| Build | Runs | Quiet tables' slowest write | Longest to be visible |
|---|---|---|---|
| Before | 8 | 8.0 to 13.4 s, and twice **20.6 s** or more | 6.4 to 9.5 s |
| The cap, and the window halved | 8 | 4.3 to 11.4 s | 6.2 to 9.7 s |
| The cap, and the window less by at most 16 MB | 16 | 1.4 to 9.2 s | 5.3 to 9.8 s, and once **11.1 s** |

Halving was dropped because it would also throttle a fast node that is catching up. The run of 11.1 s was not traced, so the test still does not pass every time.

## The starved node

| Step | Longest to be visible | MB/s taken, of 210 |
|---|---|---|
| Before | 47.0 s | 144 |
| Commits go ahead of new shares on the loop, and no longer share threads with Parquet; earlier refusals | 21.0, 12.7 and 28.4 s | 35, 30 and 25 |
| Refused lanes wait in line; routes share one read of a silent owner's record | 11.2 s | 93 |
| The same, with the slow link's later steps and a cheaper write path | 6.9 s, and every promise held | 210 |

From the third row on, the JVMs were told that they had two cores, where before they saw eight.

Refusing earlier cut throughput to a fifth, which we had not expected. A refused write has already been received and checked, which is nearly half
its cost, and each of a robot's dozen lanes retried by itself about once a second. By arithmetic that is three times the load that caused the overload.
Now one lane tries at a time and each success lets two more go, so retries are clocked by what the node really takes.

The profile showed a second loop of the same kind. When a forwarding link timed out, every bucket behind it polled its own record three times a second, on nodes
whose store threads were already full. A live owner's buckets do not move unannounced, so one read of its node record now answers for all.

## Options not taken

| Option | Why not |
|---|---|
| Stop reading sockets, and let TCP push back | Costs the node nothing, but clients take silence for death, reconnect and send again. It also stops quiet tables. |
| A rate limit that halves when behind | It lets the first burst in whole, and a store's hiccup would slow the catching up after it. A window on the log clocks itself. |
| Lower the OS priority of the threads that read, or of the JIT | The JVM's flag for it warns unless run as root. A slower JIT also lengthens the very overload. We capped it at three threads, and [later](cold-start.md) lowered the JIT's priority after all. |

## After a node dies

With a third of a fifth of `fleet` killed, the worst acknowledgement took 10.8 s, long after the 2.6 s takeover. Clients took a forwarder that was holding their write for a dead node, and left a copy
on each node that they tried. When they learned of the new owner they sent everything once more. With both stopped it was 8.4 s, and the other buckets' p99 went from 3.6 s to 1.6.

That was not all. On the whole fleet, killing the hottest node broke the 15 s in three runs of three: the worst wait grew by a second each second.
We guessed at memory, since rows waiting for their tick should fill three quarters of the buffer at about the 300 MB/s that each survivor needed. A fifth of the load, with memory
cut to match, showed the same symptom. Cutting flushes early once the buffer is half full took its worst acknowledgement from 27.7 s to 5.6 s.

**On the whole fleet it changed nothing:** 21.4, 22.1 and 23.7 s, against 23.2, 19.8 and 23.6. So the small rig had a fault with the same symptom.
The early cut stays for the case that it does fix. The fleet's own causes are in [fleet-kill.md](../runs/fleet-kill.md).

With all six nodes killed and restarted on eight cores, rows took 11.5 s to become visible. The compiler's threads had over half the CPU, and heirs repeated each other's work after 3.5 s.
Rehearsing a commit before joining moved 1.2 CPU-seconds out of the first one, and did not help here (12.6 s). Waiting longer for a slow heir gave 11.0 s, and three compiler threads in place of
a number fit for the whole machine gave 9.7 s. Those are single runs, and their differences are near the noise.

## Catching up after a handoff

A two-core heir of a 49 MB/s bucket made writes wait 23 s ([scale.md](scale.md)). Four such VMs gave only 6.9 s, until a busy loop took one core from each: then 22.9 s.
Four local nodes with links of 140 MB/s gave 15.2 s. We counted the heir's bytes by their fate, each second.

In its first 14 s the heir received about 1,500 MB and logged about 600. The thresholds for "behind", which we had suspected first, were not the trouble. The largest loss was in no log line:
over 600 MB was refused as `out_of_order`, because a client sends its whole backlog at once and one refusal dooms all behind it. The refused lane then began again from one write, while others went straight past.

| Option | Verdict |
|---|---|
| Shares carry their age, and the owner announces the age that it serves | Not built. It changes the protocol both ways, and does nothing for HTTP or Flight. |
| A refusal names a time to come back | Not built. The owner must guess its own rate, and followers are still wasted. |
| The owner holds shares briefly, and remembers when a refused one first came | Chosen. To the order of a stream it is only a delay, and every kind of client gains. |
| A client has only a stretch of time out, not a number of writes | Chosen, as the room cannot hold a whole backlog. Busy and quiet robots then advance together. |

With both, the local rig gave 6.5 s, and next to nothing was sent twice. The VM runs at 49 MB/s are in [figures-0.1-scale.md](../runs/figures-0.1-scale.md#catching-up). We then raised the bucket to 60 MB/s, about all that the heir can take. Each figure is one run.

| Build | Slowest acknowledgement |
|---|---|
| A wait of 1 s | 16.8 s |
| That, and a narrower log window while rows are 5 s old. Dropped, as rows were visible no sooner (6.0 s in both). | 11.2 s |
| A refusal halves the window; flushes go oldest first | 23.1 and 19.3 s |
| A wait of 2 s, in which the node says that it is busy | 19.5 s, with almost nothing refused |
| The stretch grows by a third of the wait, not a fifth. Dropped. | 128,000 writes over 15 s, and 11.6 s to be visible |

The machines' speed drifted by as much as a factor of two during these runs, so they do not rank the builds, and the halving and the 2 s rest on the traces alone. In the slowest spell the old build and the new both
waited over 40 s. There the heir could not keep up with the bucket at all. Receiving writes only to refuse them took its CPU, and a commit took up to 9 s. That is open.

**Pacing was wrong on a healthy path.** At first the stretch always applied. With a round trip of 2 s and no overload at all, writes then waited 6.4 s. It now applies only for 8 s after a sign of trouble.

**The room's price.** In a flood that lasts, every write passes through the heap, and the collector takes 0.7 cores more in `faults/overload`. Direct memory would avoid that, but has no budget left on the smallest node. Not tried.

## The slow link, again

Traces of the worst runs showed three causes.

- **Copies.** In a lull a large put was on time, which switched hedging back on. Up to 55 MB of copies went out in the 8 s after the drop, a quarter of what the link carried.
- **Deferred flushes all left together,** so the oldest shared the link with ten others.
- **Success ended the caution.** The narrow window kept the node from being behind, so after 10 s it was no longer strained, and took 64 MB at once onto a link of 25 MB/s. The waiting room made that worse,
  since it always has so much at hand. All four traced runs in which a quiet table waited about 9 s or more had such a burst. It may also explain the old 11.1 s, which was never traced.

| Build | Runs | Longest to be visible | Quiet tables' slowest write |
|---|---|---|---|
| Before, and with the waiting room | 1 each | 8.2 and 7.7 s | 4.9 and 5.9 s |
| No copies in lulls | 5 | 6.4 to 9.2 s | 3.4 to 9.0 s |
| That, and the narrower window that was dropped | 5 | 6.0 to 8.3 s | 3.4 to 10.4 s |
| No copies in lulls, and flushes oldest first | 8 | 6.3 to 8.2 s | 1.0 to 11.9 s, and once **17.5 s** |
| And strained for as long as the window binds | 10 | 5.0 to 6.7 s | 3.8 to 6.0 s |

Ten runs cannot show that a failure of one in sixteen is gone. The margin has grown from nothing to over 3 s.
