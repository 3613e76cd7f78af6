# The planner under pressure

This amends [cells and one planner](cells-and-one-planner.md) and [dealing](dealing-without-a-survey.md). Figures are the longest wait for an acknowledgement in the simulation with costs, by seed, unless they say otherwise. Any change shifts the draws, and an overloaded run is chaotic, so a difference of less than twofold in one seed shows little.

## The problem

The planner had met only loads that rise slowly, and single failures. We gave it four new scenarios, and printed what it believed of every node at every round.

| Scenario | At first | At the end, with moves that hand over a tail and the new flow control |
|---|---|---|
| `sudden-load`: 70% of 35 unlike machines, from the first second | 79 s, not run, 11 s | 15, 55, 43 s |
| `halving`: any 12 of 24 stop together | 8.8, 32, 18 s | 7.6, 1.4, 2.2 and, in a fourth seed, 6.9 s |
| `grow-and-shrink`: 12 nodes to 24 and back | 0.9 s, but nothing moved, at 6% less load | 2.9, 9.5 s |
| `cold-return`: two of 16 are killed and return | 5.6 s | 3.1 s |
| `shift` | 2.7, 2.8 s | 1.7 s |
| `store-stall`: buckets moved | 0 in the one seed tried | 0, 0, 0 |

The aim for a resize was 3 s, and it is **missed** in half of the runs. The deal is now even, but a node that is 75 to 80% full can take ten seconds to work off a backlog of one, while its CPU is partly idle. More seeds later showed that [the 15 s are missed too](#shrinking-misses-the-15-s).
`sudden-load` is no longer stuck, but it is no better on the whole. The first placement is blind, and the right one takes three or four batches.

## What each change gained

All but the last three rows are from before moves were cheap.

| Seen | Cause | Change | Result |
|---|---|---|---|
| A cell was at 100% for 70 s beside cells at 60%, and got no help | A node guessed that it was waiting for the store, and one such node froze its cell for 15 s. A full node takes writes in bursts, so some node always guessed so. | The guess also needs CPU to spare over 4 s | `sudden-load`, seed 0: 85 s, no gain |
| The same | | The node must have had room before | 62 s |
| The same, and the cell seemed only 85% full | A swamped node's load is what it accepts | The guess freezes nothing, and only makes the planner distrust a surge. A node at 100% counts as offered half as much again. | 33 s |
| Six of twelve leave: one survivor at 142%, another at 31% | Each dealt as if it left alone, to nodes that were leaving too, and all rounded towards the same node | A second of notice. Each takes only its share of a node's room, rounds by its own hash, and gives the excess to other cells. | `halving`, seeds 1 and 2: 32 and 18 s to 4.5 and 6.5 s |
| A returning node was at 91% | A cold node was taken for 0.6 of a warm one | 0.4, with further steps for 45 s | `cold-return`: 5.6 to 8.5 s, worse, since it was now given small tables |
| | All robots write to a narrow table, and all dial its new owner | Wide tables' buckets go first | 2.5 s |
| The planner moved overflow back into the full cell | It brought every stray bucket home | Not while the cell would be over 80% | Not measured alone |
| A narrow table swamped each node that got it | It was accepted too slowly to count as heavy | It is heavy if it is 40% of a full node | Seed 2: 57 to 21 s |
| The figures of the first seconds were noise | Nodes report at different moments | Wait while a load is over twice its average | Seed 0: 15.0 s with it and 7.9 s without. **Removed:** acting early on noise beats acting late. |
| | | Cheap moves | `halving`, seed 0: 5.0 to 1.1 s. `sudden-load`, seed 0: 45 to 15 s. |

Two smaller faults came from a test on real processes. A restart of all nodes merged the cells, as the plan was fitted to the first few that joined. And `firth.min-owners` was never met once the cell listed a dead node. Both now wait until no node has come or gone for 15 s.

## On real processes

Three nodes took 12 MB/s, half of it from gateways, and were about 30% full. Three more started, and were stopped together about a minute later. Every promise held through 36 moves. The longest wait was 2.2 s for a robot and 3.06 s for a gateway. That is one run, at the lowest priority on four shared cores, where the new nodes were starved and gave some buckets back.

## What 70 machines showed

These changes were made together, and were not measured one by one.

- **Spares stayed empty beside full nodes.** They merged and flushed for others, and so seemed half full. That work now counts as room. Up to 84 nodes start in cells, where 64 did, so that none of 70 is cold when it is first needed.
- **A machine with half of its time stolen set its cell's pace,** and measured 87 to 91%, while the median was 60%. Relief now begins at 80%.
- **Holding senders back counted as being full,** so that a slow link would be seen. But when one of the store's machines was slow, that made 300 handovers which could not help. Nodes are now judged by CPU alone. That took `store-stall` from 7 and 0 moves to none in three seeds, and left `sudden-load` as it was, at 13.7 s for 14.7. The planner no longer sees a node that only its link limits. The other figures at the top are from just before this change.

We did not build the eviction of a very slow node from its cell. In the first run, the slow machines' writes waited no longer than the others'.

## Shrinking misses the 15 s

Two seeds of `grow-and-shrink` were too few. Of seeds 0 to 15, seven miss the 15 s, and only five meet the 3 s. Rows are visible within 7.3 s in all. The cause was [found later](../bugs/shared-flushes-kept-nodes-behind.md).

| Version | Longest wait in seeds 0 to 7, in seconds | In seeds 8 and up | Over 15 s |
|---|---|---|---|
| As it is | 21.8, 35.5, 25.6, 25.6, 1.9, 16.0, 2.1, 1.9 | 17.6, 6.4, 26.2, 4.4, 5.6, 2.5, 4.6, 1.8 | 7 of 16 |
| Holding senders back counts as being full, as it used to | 23.8, 22.1, 21.4, 34.8, 1.9, 3.1, 2.1, 1.9 | 20.1, 14.3, 4.7, 9.0 | 5 of 12 |
| Those who leave round by their place in the cell, not by a hash | 2.0, 5.9, 2.0, 4.0, 6.5, 10.0, 2.1, 29.0 | Not run | 1 of 8 |
| They take turns in one deal, which each works out alone | 2.0, 18.6, 2.0, 1.8, 1.9, 2.4, 2.1, 3.8 | 1.8, 13.6, 26.2, 7.9, 2.3, 2.9, 24.4, 1.8 | 3 of 16 |

Seed 0, from the moment when the twelve nodes are stopped:

| After | Oldest waiting write | What happens |
|---|---|---|
| 3 s | 0.6 s | The buckets have moved. Nodes have 19 to 24 each, where 21.3 is even. |
| 9 s | 1.5 s | Two nodes, with 22 and 24 buckets, begin to fall behind |
| 19 s | 6.9 s | Those two measure only 67 and 71% busy, though single seconds reach 97%. The planner sees nothing to relieve there. |
| 23 s | 9.6 s | It moves four buckets between two other nodes, and the cell rests for 15 s |
| 40 s | 11.6 s | It relieves one of the two, but gives three of the buckets to the other, which looks emptier than most |
| 80 s | 19.5 s | The load ends. The worst ten seconds took 579 MB/s of 640. The last writes have waited up to 21.8 s. |

So the moves themselves are quick. A node that has once fallen behind takes less than it is offered, in bursts, with CPU to spare. In seed 3, a node with 25 buckets was 56% busy, while others were 76% busy with 23. We suspect that its window shuts and opens in turn, as reading crowds out flushes, but did not confirm that. In five runs the backlog lasted until the load ended, so these waits are no upper bounds.

We kept neither new deal, though both pass seed 0. They may help, but so few seeds do not show it, and they leave the cause. With turns, a node with 26 buckets kept up in one seed, while writes waited 13.6 s in another, where no node had over 22. The cure belongs in flow control.

Seed 10 has a second fault. The plan's weights did not yet list the nodes that left, so each dealt as if it left alone, and all favoured the same nodes. These got up to 27 buckets, while others kept 15.

## How many nodes the load needs

`firth_nodes_needed` is the sum of the owners' fullness, over 60%. The mean of `firth_fullness` would serve an autoscaler too, but it counts spares' merges and a failover's backlog, and leaves out the kernel's work.

## The planner's size

Timed alone, on made-up reports, with every node in a cell. Nodes report every 2 s, and the planner runs each second.

| Nodes, tables | A report | The plan | Protocol thread, for each second | Planning, on another |
|---|---|---|---|---|
| 70, 300 | 1.6 kB | 9 kB | 6 ms | 9 ms |
| 250, 3,000 of 4 buckets | 3.3 kB | 35 kB | 16 ms | 26 ms |
| 250, 3,000 of 64 buckets | 8.9 kB | 150 kB | 59 ms | 122 ms |
| 1,000, 3,000 of 4 buckets | 1.4 kB | 140 kB | 25 ms | 140 ms |

Each change sends the whole plan to every node. On 1,000 busy nodes that is 140 MB and 0.6 s of the protocol thread, about every 10 s. Sending each node only the weights of the cells near it would cure that.
