# Large clusters

The aim was the full fleet load on small machines, a scaling curve, and a cluster of 1,000. None of
that was run: no machines could be had when it was tried, not even four. What follows comes from
reading the code and from `LargeClusterTest`, which runs the real protocol code for 1,000 nodes on one thread.
It counts requests and protocol waits. It cannot show CPU, bandwidth or connections running out.

The one trial on separate machines was earlier and small: 4 two-core nodes, 5 stores and 3 clients,
with cold JVMs. Of 150 MB/s and an import, about 90 MB/s got through, and the check had not ended
after four minutes. Commit offers timed out and planned moves took 8 to 11 s. It was not repeated.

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
