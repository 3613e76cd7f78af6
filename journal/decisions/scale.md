# Large clusters

The aim was the full fleet load on small machines, a scaling curve, and a cluster of 1,000. Machines could
be had only in short spells, 357 at most, so each real run was made once. The rest comes from `LargeClusterTest`, which runs the real protocol code for
1,000 nodes on one thread. It counts requests and protocol waits, and cannot show CPU or bandwidth running out.
The figures are in [figures-0.1-scale.md](../runs/figures-0.1-scale.md). What a MinIO cluster did is in [minio.md](../runs/minio.md).

## One saturated node broke the time limits (smaller, and still open)

In the first fleet run, on 106 two-core nodes, the hot owner was paused. Its buckets and their backlog went to a node that reached 65 MB/s and ran out of
CPU. Writes queued for 90 s, until the end, and rows stayed invisible for up to 47 s.

After backpressure was reworked, the same pause on 70 nodes kept the 10 s (8.1 s at worst), and the heir caught up. The machines were also
less contended, so the two runs do not measure the fix alone. But the heir took 54 to 69 MB/s where the paused owner had taken 50, so working off a handoff took it 40 s, and
writes waited up to 32 s. A bucket cannot be split, so its owner needs well over its rate to spare. At an eighth of the load, on 13 nodes with a hot owner at 38 MB/s, the
longest wait was 11.8 s.

We hoped that the cures in [fleet-kill.md](../runs/fleet-kill.md) had closed this too. They had not. At a5ca01d, 12 two-core nodes took a sixth of the load, shaped to keep the 49 MB/s bucket.
The pause gave waits of 22.9 s, and 3,237 writes passed 15 s. The takeover was done 4.9 s into the pause, and the heir had given 15 other buckets away by 10.5 s. But it turned writes away as "behind" for 26 s,
and took only 46 MB/s in the one sample from that time. The longest wait grew by 0.8 s each second, even once the cluster was acknowledging more than it was offered, so the oldest writes were still not served first.
The waits ended as the pause did, 30 s in. One run cannot say whether that is chance, nor what held the heir back. That was found [later](overload.md#catching-up-after-a-handoff).

The cut between nodes also held the busiest tail table's writes for 25 s. The logs account for 11 s: 5 until the freeze, and 5.7 for the takeover. Then the longest wait
went on growing by a second each second for 15 s, and ended within two. So new writes were served while the oldest were not. That fits a client that let new writes go first, which has been fixed since.
On five local nodes with 4,000 clients, 0.1.0 showed the same shape and reached 10.4 s, and the later build reached 4.7 s. Those are single runs on a busy machine.
The 25 s were not reproduced, so the cause is inferred.

On VMs at a5ca01d, our first cut missed its aim: the balancer had moved the busiest tail table away, and the cut node was never frozen. So we made a short run for this fault alone, on 11 nodes, and
checked the owner just before the cut. It was frozen after 4.4 s, and the slowest of its four heirs took 5.6 s. Tail writes waited 6.3 s at most, and others 8.1 s.

## Clocks, or a reordering

That run at an eighth reported two pairs of writes as reordered. The first pair was due about 78 ms apart. The client machines' clocks turned out to be up to 81 ms apart,
and the check assumes 50. We then set the clocks from one machine before the runs, and no order was broken in the 45 million writes of the fleet run.
That points to the clocks, and is no proof.

## One-core nodes in a large cluster (open)

200 nodes, 157 of them with one core, were offered 30 MB/s each after a 60 s warm-up from cold. They fenced each other, and levelled off near 3.2 GB/s. 96
two-core nodes on the same store then took 5 GB/s, so the table and its one committer were not the limit at that rate.

## A node that answered calls but took no connections

With 3,000 tables on 125 nodes, 70 with one core, writes timed out until their clients gave up after 90 s. Every 30 s, about 100 nodes logged that they
could not reach one or two others.

**What the logs show.** All those lines name six live nodes, to which a new connection got no answer in 3 s. None of the six was frozen. They went on accepting the balancer's offers, which must be answered in 1 s,
and five of them were given 725 buckets.

**The cause in Firth.** A node has two connections to each peer. The one for shares is dropped after 2 s of silence, and the one for calls after 5 s. So a short stall leaves only the second.
If the peer then takes no new connection, no share reaches it. But the check that freezes an unreachable node pinged it with a call, and passed.
Clients could not help, as every way to a bucket ends at its owner. And a node that gets no writes has no load, so the others kept giving it theirs.

Now the check and the balancer also need a connection for shares to open. A dial is no longer abandoned with its shares after 2 s, which had made any dial of 2 to 3 s useless.

We put one of eight local nodes behind a relay, with 5,000 clients. It held all bytes for 2.3 s, and answered no new connection for 32 s. Each row is one run on a busy machine.

| | Frozen | Moves to it while it was deaf | Longest wait |
|---|---|---|---|
| Before | Never | 17 | 47 s |
| After | After 5 s | None | 8.4 s |

**Not proven: why those six took no connections.** The run had no faults on them. The tunnel between the VMs may have begun it, or the stream thread that then also answered peers' dials.
Clients add to it, since each one with a late write dials the owner: 200 to 480 dials a second at the relay, against 20 to 60 before. That is unchanged, but now ends with the freeze.
At a5ca01d, 48 nodes on 24 two-core VMs, with 1,152 tables, lost five at once and kept every promise, with waits of 6.6 s at most. No live node was frozen there, so that run did not try this cure, and it was under half the size.

**Wrong guesses.**

- We looked for something that makes every node call one node every 30 s. The period is only that of the log line, which a node writes at most so often.
- One node that 100 errors named was healthy. It had given 40 buckets to a deaf node, and clients still sent those to it. An error also quoted the client's last refusal for any table, which is fixed.
- A shortage of CPU alone did not do it. A node held to a tenth of a core kept writes waiting for up to 12 s, and recovered. A slow link did not either: calls failed too, and the node was frozen.

## Reads that grew with the tables

In that run a node made 262 reads a second, against 114 in a cluster of 8. The simulation had shown flat rates, because its clients write straight to the owners. Robots that write to thousands
of small tables over one connection do not, so each node comes to forward to every bucket. It read each table's head and each bucket's record the first time: 15,000 reads for 3,000 tables, against 960 for 192.

The sample was taken in the warm-up, when a node had forwarded about 1,600 writes. Then nine in ten writes meet a new bucket and six in ten a new table, which is up to 200 reads a second.
That is enough to explain the 148, but it is arithmetic: the store did not count reads by key.

A table of under 16 buckets is placed and moved whole, so a node now guesses that one record holds for the other buckets. A wrong guess is refused, and then the record is read.
With 6 simulated nodes and 12 tables, writing to every bucket through every node took 199 reads of records, and now takes at most 72. For 3,000 tables that makes 6,000 first reads in place of 15,000.
They are made once, so the rate falls off four times as fast, but a sample as early as that one would still be high.

At a5ca01d we sampled 48 nodes with 1,152 tables throughout. A node's reads a second, in spans of 15 s from the middle of the warm-up, were 183, 179, 138, 126, 120, 117 and 118, against the 114 of 8 nodes.
Puts settled at 53. So the excess does fade, in about a minute at this size.

Not done: guessing the owner from the placement rule, which is wrong after any change of the roster.

## Imports beside the fleet load

The first fleet run imported at 0.41 GB/s, with 100 MB for each worker, in two waves. With 225 MB each and the planner's crash after 199 reports, four imports ran at 1.0 to 1.5 GB/s.
The next two, which overlapped, ran at 0.55 GB/s each. Both ran after a node had been destroyed.

At a sixth of the load the same happened: three imports took 23 to 50 s, and the one that ran when a node was destroyed took 86 s. A worker's report has a first timeout of a minute, and a destroyed machine
sends no reset, so one report to it would explain both runs. That is from reading the client. No log confirms it. The client [now leaves such a node](import-workers.md) after 3 s.

## The checker took a broken download for lost rows

Reading 500 GB back, 60 downloads ended early, and the checker reported every row in them as lost. The files that were fetched
again were whole. A stand-in process that relays a download closes its connection to the holder after 15 s without
traffic, which a starved reader can cause; that is the likely source. It happened again to 3 files of a one-table run.
The checker now fetches a file up to four times, and three later runs passed. So did the check of the second fleet run, over 594 million rows.

## The dead left the roster one swap at a time

With a tenth of 1,000 nodes crashed, the slowest write waited 12.0 s, against 4.0 s with a tenth of 60.
Nothing was lost, but the limit is 15 s.

An heir watches only its neighbours, so it may hand a bucket to another dead node. Nobody who is not that
node's neighbour doubts it until it is off the roster. Each watcher removed only the nodes that it
watched, so a hundred removals contended for one object that takes a few swaps a second.

Joining already had the cure, so leaving got it too: a remover leaves a marker, and each swap takes off
every marked node.

| Nodes | Slowest acknowledgement, before | After | Time on the roster, before | After |
|---|---|---|---|---|
| 300 | 7.3 s | 5.7 s | 7.6 s | 4.9 s |
| 1,000 | 12.0 s | 6.0 s | not recorded | 6.6 s |

These are single seeds. In the 12.0 s run the dead restarted after 20 s, and in the others they stayed
down until the end. At 60 nodes the figure was 4.0 s in one run and 6.4 s in a later one, so a difference of
2 s between two runs means little.

Not done: reading a node's record before handing it a bucket. It would add a round trip to every
takeover, and a node that died a second ago still looks alive. So a mass failure is still slower than a
single one: 8 of 24 real processes killed at once gave 9.1 s, on a machine at load 100.

## Every node listed every table

Upkeep found its tables by listing all heads twice a minute, on every node. That was 0.033 lists a
second per node with 24 tables and 0.136 with 3,000: the only rate that grew. It is small, but the
stand-in passes each such page to all its processes.

Keeping the heads on one stand-in process would have put every commit through that process. Instead one node
lists and stores the names, and the rest make a conditional read. It is now 0.001 lists a second per
node. The price is that upkeep finds a new table up to half a minute later.

## Found by reading, and not measured under load

- **One committer for all wide tables.** Same-numbered buckets are placed together, and the committer
  was the owner of bucket 0. Now the table's UUID picks the bucket.
- **A cliff at one node more than buckets.** Past it, each table started at a different node, so a robot
  had a different owner for each table, and most of its bytes would have been forwarded. Now bucket b
  goes to one of the nodes b, b + N, b + 2N and so on.
- **Everyone was told of the same 32 nodes.** A table's description named the first 32 by name, so they
  would have taken all clients' HTTP calls. Now each answer starts at a random place, and each of bench's shards asks for itself.

## Wrong guesses

- A start of 1,000 nodes at once was expected to be rough. They join in 1.8 s, and 8 take 1.7 s.
- A table with 1,000 owners was expected to fall back to racing for the head. It had no conflict in 66 commits.
  What 1,000 offers a tick cost a real committer is unknown.
- Netty reported a leaked segment in the 1,000-node run. A small cluster that the test abandoned
  mid-write was blamed first, but the report stayed when that one was settled. Both times it came at the crash,
  which abandons puts in flight. The live nodes' buffers are counted at rest, and were zero.
