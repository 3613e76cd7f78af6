# A slow node cost its writers far more than a dead one

**Found by** the run of `fleet-night` on 70 machines that nobody picked, and by the test of the limits.

**How it showed.** A node was dealt five buckets as its host took half of its time. Gateways waited 31 s, while the other owners were a third idle. A slow link to its peers made them wait 41 s, and no bucket moved. Meanwhile the busiest node of a sound cluster gave way for its collector's pauses.

**Cause.** Room was judged by CPU alone, and late. A node that had just got buckets was not relieved for 15 s, and then had to move them itself. Deals gave a full node a large share, and a node that had given way was taken for a new one. Short stalls were excused only above 85% of the CPU.

**Fix.** The planner judges nodes by lateness beside their cell's, and a slow one gives way to its heirs. [The decision](../decisions/relief-by-lateness.md) has the rule, the figures and what failed. Short stalls are excused above 50%.

**Cost.** Two small calls a second from each node that waits. A node that is slow for only a few seconds may now be replaced, which costs more than waiting would have. The cell is then a node short for 30 s.

**Tests.** Two cases of `SlowNodesTest`, for CPU and for gateways behind a thin link, were expected to fail and now pass in 20 seeds each. `HealthStoriesTest.theBusiestNodeIsNotDeposedForItsCollectorsPauses` fails without its fix. `LatenessTest`, `ReliefTest`, `ProbationTest`, `DealTest` and `PlanningTest` have the cases of the rule.

**Still open.** Rows of a node whose link is thin from the start can take over 10 s, as `SlowNodesTest` still expects. A slow node just after a kill, and slowness that wanders among several nodes, can make writes wait over 15 s. The real burst that deposed the busiest node was not run again.
