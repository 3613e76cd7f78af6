# `fleet-night` on 70 machines, for release 0.6.0

**The last two runs kept every promise, with every row checked.** They were the only two on the released design, and had the best machines so far. Of the nine trials before them, none kept both limits.

## The question

[Twelve runs](a-steady-store-on-70-machines.md) missed both limits, although one cell alone kept them at a higher load for each node. With five cells the planner made about 800 handovers in a run. Does it move so much because it cannot see what coordinating a gateway's write costs? That work goes with 4 or 16 of a table's 64 buckets, and is counted as the node's overhead. And do the limits hold once it sees that, or once it holds still?

One machine cannot tell, as the cost of coordinating is mostly the network's. The variants run in turn on the same machines, since the hosts' crowding decided the earlier runs.

## Method

As before, but **the nodes' machines were chosen too:** the 70 of 84, and later of 78, that lost least time to their hosts in a test of ten seconds. Runs 13 to 21 shared one set of machines, of which a few were swapped after runs 15, 18 and 19. Their build logged each coordinator's state every second. Its switches are in the commit "Add switches and logging for trials of the planner on many machines".

Their rows were not checked. Their waits are from the clients' logs, and their times to be visible from the nodes', which err upward.

## The trials

"Make way" is [the decision](../decisions/making-way-for-a-hot-bucket.md) that came of these runs. "Coordinating" counts that work in a bucket's load. With "held", a node counts as full only while it holds senders back.

| Run | Changes | Buckets moved | Longest wait | Slowest rows | What broke a limit |
|---|---|---|---|---|---|
| 13 | Coordinating; 64 coordinators for large writes | 1,017 | **71 s** | **10.4 s** | The hot bucket's heir kept eight other buckets for 58 s |
| 14 | None | 695 | 12.9 s | **10.3 s** | A node with 60% of its time stolen |
| 15 | Make way; held; the planner averages over 20 s | 540 | **60 s** | **10.5 s** | A starved owner of the hot table was relieved late as the load rose |
| 16 | Make way | 1,183 | **22 s** | **10.4 s** | A node with 75% stolen. The pause cost the hot table's gateways only about 7 s. |
| 17 | Make way; coordinating; held; full after 4 s | 748 | **36 s** | **10.2 s** | The hot bucket was moved again in its backlog. Then a machine of the store starved. |
| 18 | Make way; coordinating; held; cells grow from 75% | 626 | **21 s** | 9.2 s | The same |
| 19 | Make way; coordinating; a rest after takeovers | 886 | **19 s** | 9.1 s | The hot bucket went to another cell, and was fetched back |
| 20 | As 19, with held, and [tails dealt out](../decisions/dealing-out-a-tail.md) | 636 | **18 s** | 8.0 s | As 15. No fault cost over 13.6 s. |
| 21 | As released, but for details | 1,029 | **23 s** | **10.1 s** | Several starved nodes, and six changes of cells in a minute |

**One run says little.** Run 14 had no change at all, and the shortest wait. I kept the changes whose cause and effect I could follow in the logs, and none because of a run's totals.

### Wrong guesses

- **That the planner should hold still.** It does chase noise: stolen time wanders from machine to machine in spells of 10 to 20 s. But each way of slowing it left the hot table waiting for a starved machine. Only moves *in a backlog* did clear harm, as each stopped a table's gateways for 3 to 4 s.
- **That unseen coordinating made it move.** It moves as much when it sees that. I kept the change because the figure is truer, and no run shows a gain from it.
- **That more coordinators would even the work out.** Run 13 was the worst, though for another cause. I dropped it untested.
- **That a machine is good or bad.** Six that lost 17 to 30% under load lost 0.5 to 8% in the test a minute later. The runs probably crowd their own hosts.

## The two final runs

At 22f65666, on new machines, one after the other. Both count.

| | Run 22 | Run 23 |
|---|---|---|
| Taken, of 1,500 MB/s | 1,497 | 1,502 |
| Promises | All held | All held |
| Checked | 329 million rows, 39,327 versions | 329 million rows, 39,337 versions |
| Robots' acks: median, p99, longest | 0.68, 2.4, 10.0 s | 0.69, 2.5, 7.8 s |
| Gateways' acks | 1.0, 6.9, 12.4 s | 1.0, 5.6, 12.1 s |
| From ack to visible | 2.5, 5.6, 8.0 s | 2.5, 5.6, 7.7 s |
| Longest wait: before any fault; the pause; the committer's kill; seven kills | 7.3; 8.4; 5.4; 12.4 s | 12.3; 12.1; 4.9; 12.1 s |
| Three imports of 45 GB | 49 to 50 s each | 50 to 53 s each |
| Node processes' cores | 30.1 | 30.5 |
| Buckets moved; robots' bytes forwarded | 651; 5.5% | 482; 4.9% |
| Stolen from the median node in any 10 s; from the worst | 4 to 9%; up to 48% | 4 to 8%; up to 54% |

The 12.3 s fell in the warm-up, which is checked but not timed.

**What they do not show:**

- **That the limits always hold there.** Run 21 had nearly this code, on machines whose worst was starved more often, and missed both. The margin is 2.6 s.
- **The goals for p99,** of 1.5 s for robots and 3 s for gateways outside faults. The figures above include the faults, and bench does not part them. But in every calm 10 s some gateway waited over 3 s, so I take them as missed.
- **The goal of 5 s for one failure.** The pause cost 8 and 12 s.

All these runs took about 690 core-hours.
