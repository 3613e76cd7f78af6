# A damaged table stopped other tables' upkeep and balancing

**Found by** the test of the guards, on 0.2.0, in two ways.

| It showed as | Cause | Fix |
|---|---|---|
| After a damaged table's owner died, a third of the healthy tables, or all, kept rows past their retention | Its incarnation stays frozen on the roster, and upkeep is shared out over the whole roster | Once it has been frozen for 15 s, its first heir stands in. It also no longer counts as a recovery under way, which stopped balancing, or as lately lost, which kept hindered nodes from giving way. |
| A node with a damaged table gave no more buckets away after its first move | The move waited for that table's commit, and the balancer for the move | A stuck table's buckets are not chosen, and the balancer waits for a move for no more than 15 s |

Leaving suspects out of the roster's shares was the first thought. But only a node's neighbours know that it is frozen, so the others would share out differently, and some tables would have two tenders or none. The first heir always knows.
In a large cluster, far owners still ask the frozen node whether compaction wants a pause, get no answer, and go on.

**Tests:** `StuckTableStoriesTest.othersKeepTheirUpkeepWhileItsTakeoverWaits` and `BalanceTest.aStuckTableDoesNotKeepItsOwnerFromGivingOthersAway`.
