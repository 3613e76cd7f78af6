# The hot bucket's heir gave way in the midst of its backlog

**Found by** the runs of [one cell on separate machines](../runs/a-cell-with-shorter-waits.md), the first real ones of [relief by lateness](../decisions/relief-by-lateness.md). Twice in one run, the node that had just inherited the hot bucket was told that it was slow, 4 and 6 s later. The bucket moved again, with a larger backlog, and writes waited 21 and 23 s. No release had this.

**Cause.** The heir is late, since it has the backlog, while the others are on time, since they wait for it. It also takes little at first, as its window is small. And with long waits it was measured against the best of its cell, which was the failed owner of that very bucket.

**Fix.** A node is measured against itself and the median of its cell. A hot bucket's heir does not give way for 15 s. It is still relieved by moves.

| Longest wait in the simulation, s | Before | Now | No node gives way for 15 s after any loss |
|---|---|---|---|
| `slow-cpu` | 7.6 to 10.0 | 6.3 to 7.4 | 7.2, 7.2 |
| `slow-link` | 8.1 to 8.8 | 5.6 to 7.5 | |
| `slow-peer-link` | 6.6 to 8.3 | 6.3 to 7.1 | |
| `slow-heir` | 10.9 to 17.2 | 10.3 to 11.6 | **22.8, 22.6** |

Other changes lie between the first two columns, so they show only that nothing was lost.

**The wider rule** of the last column is the commit "Let no node give way while its cell catches up with a loss", which the next takes back. I built it when a node that had lost a third of its time gave way 4 s after two kills, and writes waited 18 s. But 0.6.0 made them wait 27 s there.

That commit also gave back to a node whose CPU is full its exception from its cell's rest, and that stays. On real machines the hot bucket's owner was 1 to 3% idle for 30 s, while its log was mostly under 0.8 s behind, so lateness alone does not find it. The gain was not measured.

**Tests.** `LatenessTest.aNodeIsNotSlowForTakingLessThanTheHotBucketsOwnerDid` and `aHotBucketsHeirGivesWayOnlyOnceItHasHadTimeToCatchUp`. Neither covers the notice's way to the planner. `aNodeThatIsALittleBehindMayStayWhileItTakesAsMuchAsEver` now has most of its cell take more, where one node did.
