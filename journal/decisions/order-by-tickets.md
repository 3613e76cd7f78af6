# Order by tickets

## The problem

A share named the write ID before it, and the owner took it if it knew that ID. Send A (new), B (a repeat of an old write) and C (new), and let A be refused.
The owner knows B from long ago, so C lands before A.

We had patched this twice, each time with a memory of refusals: the owner kept the repeats that it had seen out of order, and a forwarding node the shares that it had turned back.
Reading the second patch gave six ways round them: a handoff, a full lookup queue, a node that refuses and then adopts, the end of an incarnation, a refusal in the
stream server, and the memory's own limits of 15 s and 20,000 entries. All have one cause. Whatever such a memory misses lets a write *in*.

The simulation had never objected, because its clients sent repeats beside their pipelines and never inside them. With a repeat after one write in five, 102 of 300 seeds broke P3.
We did not sort those by cause. Some may need a cut that loses A and B and delivers C, which one TCP connection cannot do.

## Options

| Option | Why not |
|---|---|
| Note refusals at more places | It still fails open, and a handoff or a restart loses the notes |
| Name every unanswered write | Exact and stateless, but quadratic for a gateway |
| Hold C until B is answered, unless B is surely new | A sender of free-form IDs is never sure, so it would move one write for each round trip |
| A random number for each run of pipelined writes, kept with each recent ID | In B, A, B, C within one run, the first B vouches for the second |
| A random ticket for each share, which its successor names | Chosen |

The owner keeps a set of the tickets that it has taken in order. A ticket there means that everything before it is in this log or already durable, so a lost set lets nothing in.
The set need not be durable, and no stored format changed.

## Handoffs

A new owner has no tickets. Left at that, a busy Flight stream would get `out_of_order` at nearly every handoff, since its first waiting share names one that the old owner acknowledged.
So the first node keeps a second set, of the tickets that it has seen acknowledged, and sends a share on without its condition if the predecessor is there. A handoff costs no extra round trip.
It cannot use the owner's set for this: a node that was fenced without knowing it would vouch for a write that never became durable.

`OrderStoriesTest` runs a pipeline with repeats through a drain or a crash, and requires that its sender is never told `out_of_order`. With each part taken out, in 60 runs:

| Without | Runs that fail |
|---|---|
| The first node's set | 55 |
| A repeat waiting for its predecessor, and not only for an earlier copy of itself, during ID lookups | 52 |
| A route sending everything again when its own node has adopted the bucket before the route has read the record | 1 |

The second was an older flaw, which this test brought out. The test's first failures also misled us: the simulated server, unlike the real one, lets shares pass those that wait for their table to load.

## Cost

A frame is 16 bytes longer. Two insertions and two lookups in full-sized sets took 0.35 µs of CPU on a busy machine. The sets grow to at most 32 MB, or 1/32 of the buffer.
Each then holds between 0.8 and 1.6 million tickets. A successor that comes later than that, behind a share that its sender still counts as unanswered, is sent back to be retried.

## Upgrades

An earlier node closes a connection on an unknown frame, so a node announces tickets in its answer to the upgrade, and both kinds of frame stay. Without tickets the rule is the old one, less the two memories.
That is why the Java client's `resend` still holds back its successor. On real processes, with one earlier node and two later ones, Java clients of both versions and stock Flight streams through both kinds of node
each wrote 6,000 writes across a drain. Every offset was in order, and the Flight streams saw no error.
