# One judge of health

## The problem

Eight mechanisms with 32 constants decided when a node was replaced, and all went by heartbeats. That was wrong both ways.

- A node stopped for 1.3 s and run for 0.2 s kept landing heartbeats. Its rows stayed invisible for the whole test, 24 to 27 s, in four runs of four.
- A killed node was treated like a paused one, so its takeover began 2 s after its machine had said that nothing listened there.
- On 70 full machines, nine live nodes gave up their buckets within 2 s, mostly over one slow key, and their takeovers slowed more keys.
- Watching cost each node 20 reads of the store a second, and the roster a read a second from every node of one key. 1,008 nodes never formed a cluster.

## Noticing a death

| Option | Verdict |
|---|---|
| Read the predecessors' records five times a second, as before | Cannot tell a kill from a pause, and is most of an idle node's bill |
| Probes alone | A split looks like a death |
| Probes that carry the last heartbeat, and the store only when they show no life | Chosen |

A refused connection freezes a node at once, on one watcher's word. We meant to ask a witness first, but a firewall that rejects misleads every witness on the same side,
and a witness that is paused would delay the freeze. What bounds the harm is that a refusal counts only if that incarnation answered a moment before. So a firewall that resets connections costs its nodes one failover, and no more.

The probe's answer has the record's ETag, so the freeze needs no read first. A read goes beside it, for when a last heartbeat has landed unseen.

## A node that works too slowly

| Signal | Why not, or why |
|---|---|
| The age of its oldest row | A quiet table waits 3.6 s for its flush, and an engine's hold lasts to 5 s. A dead committer ages everybody's rows. Any safe threshold leaves too little of the 10 s. It remains at 8 s, for causes that nothing else names. |
| How late its probes' answers are | The network and the watcher are in that too |
| What the node itself sees: time lost to stalls, and kinds of put of which none lands | Chosen. A full node has neither, since its loop turns and some of its puts land. |

The node decides, and not its heirs. A freeze from outside races with heartbeats that still land. A node that ends its own incarnation needs only its 0.2 s of running time:
its next answer says "gone", and the heirs treat that like a kill. It first needs half of its witnesses to be far from the same trouble, at a third of the threshold, since nodes that stutter together cross it at different moments.

To tell "my puts fail" from "everyone's do", we wanted a witness to put the same key with an ETag that cannot match. A store that ignored that condition on a missing key would then write an empty log segment, so we dropped it.
If the witnesses are idle, a node whose puts fail for everyone may therefore give way for nothing. The limit on how many may be lost bounds that.

A node that provably cannot read part of the store is outside that limit. When a zone loses a store machine, all its nodes must go, or the 10 s break. The roster's keys never count, and no witness is asked until two heartbeats have outrun the node's own reads.

**A wrong first try.** The rule for puts counted from the last failed read. After a 4 s outage of data files for everyone, puts still hung until their 5 s timeout while reads worked, and owners gave way in five of six stories.
A put whose trouble began while reads failed too is now left to the check on reads.

**A second.** On twelve machines, one of eleven store machines took no puts for about 10 s, and two nodes gave way. We had counted a kind of put as stuck if none landed after one became overdue.
But a node whose log is stalled starts no new uploads, so the few stalled ones were all that it had, while its witnesses' other puts went on landing and made them seem well. Now a put counts only if none sent after it has landed,
one key alone or a log gets longer, and a witness with any overdue put in the last 1.5 s says no. Without that last delay, the first nodes to recover deposed the last. The story failed in four of six cases before, and in none of 66 after.

A node stopped for 1.0 s and run for 0.9 s stayed under the first limit on stalls, and its hot bucket's writes waited 14.8 s. Losing 30% of the time for 6 s on end now counts too.

## Spares and the roster

A node without buckets writes a heartbeat every 4 s, but only while all four of its heirs' probes arrive. To an heir that is cut off it would otherwise seem dead. Nodes that are not its heirs never judge by silence at all.

Along the ring alone, a change of the roster would need 125 steps to reach 1,000 nodes. A random peer each round would open connections to all of them in time. So each node has up to seven fixed far links, and probes one in each round.

## Sharing a takeover by room

Heirs must rank each other alike, or two encode the same rows on a cluster that is short of CPU. What each has heard of the others differs at the moment of a kill. So the dead node's last heartbeat says how busy its heirs were.
They also tell each other which tables are done, where each used to read the head and the records of every table in the end.

## Results

Real processes, four nodes and 2.3 MB/s, on a machine that was busy with other work. One run each.

| Fault | Slowest write | Slowest to be visible |
|---|---|---|
| The hot owner killed; a committer killed | 1.8 s; 2.3 s | 3.1 s; 3.5 s |
| The hot owner paused | 4.1 s | 4.7 s |
| Stopped 1.3 s, running 0.2 s, for 24 s | 5.0 s | 5.6 s |

The audit's eleven cuts, in one run before the changes for a stalled store machine, kept every promise: at most 7.4 s to be visible and 9.5 s for an answer.

`IdleClusterTest` with 1,000 simulated nodes, on a bucket limited to 3,500 writes and 5,500 reads a second. CPU is free there.

| | Took | Requests a second from each node | Busiest key, a second |
|---|---|---|---|
| All start at once | 4 s | 8.5 | 1,317 (the roster) |
| Rest | 60 s | 2.2, of which 0.25 are puts and 1.9 are for letters | 34 |
| A tenth die, and leave every node's roster | 5 s | 16 | 60 |
| They return | 2 s | 2.8 | 195 (the roster) |

Each joiner still reads the roster and tries one swap, so a start is a burst of about five requests a node on that key.

## Patience only for the busy

A node that is cut from part of the store waited 4 s longer before giving way whenever the cluster could not spare it, since full machines lose packets. A story with two such nodes passed only while the first one's bucket happened to go to the sound node.
When a change elsewhere shifted its random draws, the bucket went to the other, which gave way after 8.2 s, and rows missed the 10 s. A node that is under 60% busy now gets no such patience.
