# One roster, and watching that widens

## The problem

A node must know who else exists, to place buckets and to find whose heir it is. Its work must not grow with the cluster, every
dead node must have a live watcher however many die together, and a thousand nodes must be able to start at once.

## Options for the list

| Option | Cost at 1,000 nodes | Verdict |
|---|---|---|
| List `nodes/` every 2 s | 500 lists a second of 1,000 keys or more, each billed as a put; tombstones make it grow for ever | no |
| One object, changed by compare-and-swap | One conditional read a node a second. But a store admits about 5 swaps a second on one key, so 1,000 joins take over 3 minutes | only with the next row |
| The same, and a loser leaves a marker that any later swap adds | A few swaps for the whole crowd | chosen |

The first two rows are arithmetic. `MembershipTest` runs the third on a simulated 50-200 ms store: 500 nodes that start in the same instant have all
joined within 8 s, and then make no more requests each than in a cluster of 6.

## Watching

A fixed set of heirs fails when they all die with their ward, as happens when a zone goes. So each node watches its four predecessors on a ring ordered by
random ID, and looks three further back for each silent one near it. It also starts to watch a silent node's other heirs, so that by the time
that node is declared dead it knows which of them will take no share. In the test, 12 neighbours and 20 others die among 200, and each has a live heir
that has found it dead within 4 s.

The freeze is a conditional put against the ETag that was silent. That is itself the last check, and saves a confirming read.

## A node that only the store can see

Heartbeats prove that a node reaches the store, and we took that for health. The fault suite then cut an owner off from both its
peers and its clients for 20 s. It kept its buckets, and their writes waited 24 s, three times out of three. Nothing was lost.

Letting any node freeze an owner that it cannot reach would let the isolated node depose everyone else. So a node whose forwarded write
goes unanswered asks up to six others to try, and freezes the owner only if every one answers and none gets through. An isolated
node gets no answers, and on either side of a split some witness is almost always on the other. The frozen node rejoins within a second, before its heirs
are done and under the same name, so placement would have given it the same buckets again. A bucket now never goes straight back to the address that lost it.
