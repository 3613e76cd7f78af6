# Relief by lateness

This amends [the planner under pressure](planner-under-pressure.md) and [one judge of health](one-judge-of-health.md). Figures are the longest wait for an acknowledgement, by seed, in the simulation with costs: ten machines about 40% busy, 260 MB/s, half of it from gateways, and a store as slow as S3. A difference of less than twofold in one seed shows little.

The first runs on real machines [changed the measure, and brought back the full node's exception](../bugs/hot-buckets-heir-gave-way.md).

## The problem

Every write of many keys needs every owner, so one slow node stops a cell. A dead one costs 4 s. The planner judged by CPU alone, needed 13 s to call a node full, passed over it for 15 s after any handoff, and then had the slow node run its own moves. A full node was still dealt half as much as one that was half idle. On 70 machines that [made gateways wait 31 s](../bugs/slow-node-cost-more-than-a-dead-one.md).

## The rule

Twice a second a node samples how long its own work has waited, and how long its rows took to each peer. It tells the planner at once only while one of these is over 0.8 s. `Lateness` adds up each node's waits beyond that.

| The node is | If | Then |
|---|---|---|
| Late | The sum reaches what one stall of 2 s gives, while two thirds of the cell's working nodes are on time | It gets no buckets for 30 s. After 4 s it is relieved, whatever rest its cell has. |
| Slow | It also takes under 80% of what it has lately taken in time, and the others have room. With waits over 1.6 s, the best of its cell is the measure. | It gives way to its heirs. It then gets no buckets for 30 s, and twice as long after each repeat, up to 8 minutes. |

The planner judges, since only the callers see a node whose incoming link is slow, or whose sockets go unread. It also knows the cell, and dismisses one node at a time. The node itself keeps its probation, which so outlives the planner and covers every way of giving way.

It replaces the full node's exception from a rest. It also replaces the rule on short stalls for nodes that are over half busy. **The rest of `SelfCheck` had to stay:** lateness is relative to peers at work, and says nothing where one node has the only busy table. Balancing by CPU stays too, as it acts before anybody is late.

## Results

| Scenario | Before | After |
|---|---|---|
| `dead-node` | 4.4, 3.9 s | Not run again |
| `slow-cpu`: a fifth of the CPU | 37, 61 s | 8.7, 10.0, 8.5, 7.6 s |
| `slow-link`: half of the link needed | 90 s, and rows 32 s. The other seed filled the simulation's heap. | 8.1, 8.8, 8.2, 8.8 s |
| `slow-peer-link` | 90, 90 s, with writes given up | 8.3, 7.9, 6.6 s |
| `slow-heir`: a kill, and another node starves 1 s later | 74, 61 s | 17.2, 10.9, 15.2 s |
| `wandering`, seeds 0 to 7 | 20.5, 1.0, 42.0, 7.4, 16.5, 7.7, 6.5, 1.8 s | 13.5, 0.9, 20.2, 15.3, 21.0, 3.6, 8.8, 1.5 s |
| The same: buckets moved by plan | 123 | 70 |

The first five rows' "before" is from before bundles had a common beat. `wandering` was run on one base, with the same spells.

On real processes, one run each on four cores:

| Fault | Before | After |
|---|---|---|
| One of four nodes has half of the link to its peers that it needs, for 40 s | 41 s, at half the throughput | 5.1 s. It got buckets again after its probation, and cost 5.1 s once more. |
| One of four nodes keeps a quarter of its 0.7 cores, which is two thirds of what it needs | Not run at this size; 20 to 22 s with six nodes | 6.3 s. It did not give way, and was relieved by moves after 14 s. |

**The aim of 5 s is missed in the simulation, and the 10 s is only just met.** Noticing takes 3 to 4 s from the fault, as calls need a second or two to grow long. The takeover takes 1.5 to 2.5 s. The oldest gateway write then waits 2 to 4 s more while the cluster takes twice its usual load, so a backlog does not leave oldest first. That last part was not traced.

**Wandering slowness is no better on the whole.** The worst seeds gain, and others lose. A spell of 10 to 20 s is about as long as giving way needs to pay for itself. On the earlier base the new rule was the worse of the two: a mean of 15 s against 12 s in the six seeds that had trouble. The scenario is harsher than real hosts were, with one machine in eight losing 40 to 70%, and its worst seeds have three such at once.

## What each step gained, and what failed

| Step | Seen | Result |
|---|---|---|
| Waits ride on reports, once a second, and must be seen twice | The slow node's own reports came late | `slow-cpu` 9.5, 12.3 s; `slow-peer-link` 8.1, 12.0 s |
| A small message twice a second, and a cumulative sum that others' calls can fill | | 7.3, 7.6 s; 7.3, 7.6 s |
| Any holding back of senders counts | Sound nodes hold a backlog back too, so most seemed late, and none could go | It counts only beside a full CPU |
| Calls to a node that most find slow do not count against the caller | A dead and a slow callee made sound nodes seem behind | `slow-heir` from 20.7, 15.6 to 12.6, 14.5 s, with a fresher figure of load |
| Planned moves alone, for late nodes | They took up to 3 s, in the backlog | `wandering`, six seeds: 22, 41, 7, 15, 20, 9 s, against 17, 19, 11, 14, 9, 3 s with no change. **Worse than nothing,** hence the 4 s of patience. |
| Giving way alone | | 12, 14, 7, 23, 37, 19 s, and about the same with moves |
| Giving way at will, with a probation of 60 s | Nine nodes gave way in turn, and the cell never caught up: 76 s | Probation is 30 s, and each recent dismissal makes the next node wait 4 s longer. Not measured apart. |
| At most two nodes out | A third stayed slow for 12 s | Dropped for that wait |
| Slow means under 55%, not 80% | | 26, 15, 6, 24, 25, 14 s against 12, 12, 11, 31, 26, 19 s. No gain. |
| The log's delay counts | Two sound nodes gave way, each for one put that took 5 s | A put or flush that a later one has overtaken does not count |
| Load taken in time proves capacity | In floods on thin links, a burst passed for proof, and 6 of 150 seeds deposed a sound node | A load is proven only after 3 calm seconds, and holding senders back counts as having no room. None of the six does now, but one has a row of 10.6 s with no move or takeover, as floods on thin links had before. |

## A jump in load

On 16 real machines, a jump to 685 MB/s a minute after the start fell behind at once, and six batches of moves stopped gateways for 14 of 60 s. From that run's figures: the load was three quarters of what the cell could take at best, the hosts withheld 9 to 23% from the median node, and the load went on rising to 900 MB/s and beyond. Six batches in a minute need the exception by which a node with a full CPU ignored its cell's rest. That is gone, so a cell that is behind as a whole makes at most four.

The simulation does not show the fall: in `jump`, a load that more than triples, to about two thirds of warm machines, cost 1.8 to 4.2 s and moved at most two buckets. So cold code and crowded hosts are the likelier causes of the first seconds. That is an inference, and the run was not repeated.
