# Gateways' rows stay off the heap, and their sockets off the loop

**`fleet-gateways` took 1,389 and 1,438 MB/s of its 1,500 after the first change here, at 96 and 102 MB/s for each node core.** 0.6.0 took 935, at 68. The second change was not run at full size, and no run here shows that all 1,500 are taken or that every promise holds.

## The problem

On one machine the workload did not level off near its load, but fell to about 1,000 MB/s. [Earlier work](pace-of-bundles.md) expected up to 1.2 cores from keeping rows off the heap.

I sampled every thread of the whole workload on 32 vCPUs of an AMD EPYC, and logged the collectors. Each run was stopped before its check of rows. Figures are over the timed 30 s, and each row is one run.

| Build | Taken, MB/s | For each node core | Collector, cores | A node is paused | Protocol thread runs; waits for a core | Idle cores |
|---|---|---|---|---|---|---|
| 0.6.0, `fleet` | 1,463 | 105 | 0.3 | 2 to 4% | 48% | 4 |
| 0.6.0 | 935 | 68 | 2.1 | 6 to 19% | 60% | 5 |
| 0.6.0 | 936 | 68 | 1.9 | 6 to 18% | 60% | 5 |
| 913d55d0 | 1,213 | 85 | 1.8 | 12 to 18% | 61% | 4 |
| The same, without the import | 1,260 | 82 | 2.1 | 12 to 18% | 62% | 5 |
| 4ea820f3, with [beats](bundles-on-a-common-beat.md) | 1,177 | 86 | 1.8 | 11 to 17% | 60%; 21% | 4 |
| 4ea820f3 | 1,194 | 82 | 2.1 | 13 to 19% | 60%; 20% | 4 |
| **c7533a0b, rows off the heap** | 1,389 | 96 | 0.5 | 2 to 6% | 66%; 19% | 5 |
| **c7533a0b** | 1,438 | 102 | 0.3 | 2 to 5% | 68%; 16% | 6 |
| That, with the protocol thread at a higher priority | 1,417 | 95 | 0.4 | 3 to 7% | 73%; 9% | 5 |
| That, with a full-size heap from the start and four collector threads | 1,406 | 101 | 0.2 | 1 to 3% | 70%; 20% | 5 |

So about half of the gain over 0.6.0 was there before this work. In both of its runs, one node's protocol thread fell to 11%, so that node had probably lost its buckets. I did not read its log.

## Why it fell, and did not level off

**The limit is each node's one protocol thread, and not the machine.** Running, waiting for a core and being paused came to 95% of its time, while four cores were idle. A gateway's write needs all six of them.

A backlog then added load in two ways:

- **At the nodes.** Rows were 42% of all that a node allocated: once at the coordinator and once at the owner. The longer a write waited, the more collections copied it. The heap reached its limit, and a node collected 70 to 120 times in 30 s where `fleet`'s do 20 times.
- **At the clients,** whose collectors went from 1 core to between 3.4 and 5 as writes waited in their heaps. After the change they took 0.6 to 1.2.

Compaction is a third suspect. It took up to 1.2 cores while writes were behind.

## What each change gained by itself

| Change | Gain | Cost |
|---|---|---|
| A share carries the `Lease` of its pooled buffer, which its coordinator retains. An owner logs a part from the buffers that it was read into. While memory is plentiful, a large frame is gathered in one buffer. | 19% more taken, and 18% more for each core, in the table above. That is two runs each, not three. | Rows must be released. Buffers are rounded up by as much as a quarter, which no budget counts. |
| On 16 cores or more, a thread of its own copies and sends rows, and reads peers' calls. Writes of over 64 rows are split off the loop. (a5ae61d1) | 14% less on the protocol thread | 2 to 3% more CPU in all, for handing over |
| No key is hashed to check it against one bucket, and a piece's answer is no lambda | Under 1% by the profile; not timed apart | None |

The second was timed on three nodes and eight cores at 400 MB/s, beside other work, with the JVMs told of 16 cores:

| | Protocol thread, cores | As a part of the stream, flush and store threads | Whole nodes |
|---|---|---|---|
| Before | 0.96, 0.84, 0.96 | 0.52, 0.53, 0.53 | 3.46, 3.25, 3.79 |
| After | 0.82, 0.77, 0.80 | 0.45, 0.45, 0.46 | 3.50, 3.57, 3.52 |

One of the later runs checked its rows, and kept every promise. We keep the change because the whole workload lacked 4 to 7% while that thread was full. A smaller machine has no cores to spare, and keeps the sockets on the loop.

## How rows are kept safe

A buffer that is read after its release holds another write's rows. So its holders are few: the queue until the write is answered, a split that is under way, a bundle until its calls have ended, and a part until it is logged. A part that waits counts against the write buffer, as a coordinator's queue already did.

The simulation lends rows in the same way, and overwrites them at their release. With a part's hold taken out, one seed in twenty failed. With the queue's release taken out, every story of `LentRowsStoriesTest` did.

Three nodes of 1200m on five cores were offered half as much again as they could take. They stayed within their memory and 13.6 million rows were right, though writes waited up to 32 s.

## Wrong guesses

- **That a scaled copy would show the cause.** At a quarter of the load the first change saved 2% of a node, which is within the noise. Only a backlog makes collecting dear: starved on five cores, nodes were paused for 1.6 to 2.1 s before it, and 0.5 to 1.1 s after.
- **That priority would do.** It halved the protocol thread's waits for a core, and took no more. Nor did a larger heap.
- **That the client wastes the machine on gateways' writes.** Its profile is flat, and nearly all of it is for single robots' writes. Bench makes rows for 2.5 cores, as it does for `fleet`. A generational collector for the clients saved nothing, in one calm run.
- **That parts seldom wait,** so that those which do could be copied. Since beats, most do.

## What stands in the way

The protocol thread's profile is flat. These are its largest parts that another thread could take, and none was built:

| Work | Part of the thread |
|---|---|
| Checksums and digests of rows, which the stream thread has in its cache | 6% |
| JSON, mostly of heads and nodes' records | 5% |
| Joining the pieces that span two read buffers, on the heap | 2% |

Flushes cost gateways about a third more than `fleet`, since their rows are runs of one. A write whose rows are not in the order of their buckets is still sorted into a copy on the heap, and one that came by HTTP or Flight is kept there. Bench sends neither.

The heap's budget still counts a coordinator's whole queue, though most of that is now direct memory. That errs towards refusing.

## Gateways over HTTP are level with 0.6.0

[An earlier check](../bugs/slow-uploads-shut-out-quick-ones.md) on shared cores saw 6 to 11% fewer writes than 0.6.0 took, and `BodyBudget` was suspected. I sent the same sizes, 50 kB to 2 MB, from 180 senders to one node of 1200m, on eight cores that ran nothing else, in turn:

| Writes taken | 0.6.0 | With these changes |
|---|---|---|
| In 25 s, with pauses of up to 1 s | 6,380, 6,434, 6,489 | 6,450, 6,398, 6,418 |
| In 15 s, with pauses of up to 20 ms | 7,304, 7,347, 7,345 | 7,513, 7,370, 7,154 |

It did not repeat, and nothing was changed for it. In the second row both refused about a third of all writes.
