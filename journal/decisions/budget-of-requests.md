# One budget of requests for each node

**Problem.** A node answered a store that throttles by sending more. Each refused request was tried again within 0.4 s, for 30 s, and a delete of 1,000 keys was sent again whole if one key failed.
We saw it on a mock with S3's 3,500 writes a second, which refuses the excess share of all writes. Cleaning up after an import of 186,200 files sent 940,387 keys in 70 s and deleted 43,426.
More than half of all puts were refused, a write waited 11.7 s, and healthy nodes lost their buckets four times.

## What we built

`RequestBudget`, once for reads and once for writes, since S3 limits them apart. Every try takes a turn in it, in `Attempts`.

- Heartbeats and logs never wait. Their rate is bounded anyway. Nor do reads of records, for the reason at the end.
- Commits and takeovers, flushes and readers' files share one token bucket, in that order. It has no limit until the store throttles.
- Upkeep, imports and clean-up share another, which always has a rate. An eighth of each bucket goes to the oldest waiter.
- A delete has at most 250 keys, and a further try has only the keys that failed.

A fixed rate for background work, such as 500 keys a second, was the other option. It is too slow for a million small files on three nodes, and too fast on seventy. We did not build it.

## What each step gave

`RequestBudgetTest` has a store that judges by the trailing second. "Clean-up" is 192,000 deletes beside 600 urgent puts a second, and takes 66 s at best. "Overload" is three nodes that want about four times the limit.

| Step | Clean-up: time, refused, slowest urgent put | Overload: refused, slowest commit put |
|---|---|---|
| Each second, cut to what the store took. Rise by 2%, doubling up to 100%. | 97 s, 23%, 5.7 s | 31%, 9.6 s |
| Ignore the answers of the second after a cut. Rise by 30% at most. Make a second cut deeper. | About 72 s, 8.5%, 2.7 s | 4.7%, 0.9 s |
| Deletes of 250 keys, and a rise of 15% at most | About 67 s, 2.4%, 0.6 s | 4.2%, 0.7 s |

The first row failed because the store still refused for a second after each cut. The node cut again, concluded that cutting does not help, and lifted its limit.

A trace of real nodes with 3,000 tables then showed a fault that this test cannot. A node's load comes in bursts. In a lull it met refusals that an earlier burst had caused, and cut itself from 4,926 reads a second to the floor of 200.
Ten seconds later it lifted the limit all at once, and sent 13,427. So a cut now goes no lower than half of the node's recent peak, the rate returns halfway to that peak each calm second, and a limit is lifted only when nothing waits for it.

## Stores on which backing off is wrong

| Store | Rule |
|---|---|
| It refuses a fixed share, whatever it is sent | If cuts to 70% have not halved the share, urgent work is unlimited for 20 s. With half refused, all 1,000 puts a second still land, the slowest in 5 s. |
| It refuses one table's keys for good | Only first tries count towards the share, so other keys are not slowed at all |
| It refuses a request now and then | Under 2.5%, or under three in a second, is ignored |

While urgent requests wait in the budget, `Storage.lossy` is true. Otherwise the budget would hide the refusals that tell nodes not to replace a slow committer.

## Results

| Run | Before | After |
|---|---|---|
| The clean-up above, on real nodes | 940,387 keys sent, 43,426 deleted; 2,702 of 4,855 puts refused; 11.7 s; 4 nodes lost | 193,591 sent, all deleted; 34 of 2,969 refused; 1.6 s; none lost |
| Scenario `throttled`: puts a second, against a limit of 1,200 | 6,604 | 1,241 |
| Its healthy nodes deposed | 2 | 0 |
| Its acknowledgements: median, longest | 2.9 s, 32 s | 1.7 s, **43 s** |
| Its slowest row | 15.8 s | **14.7 s** |

Each is one run. The real one had only the first three steps, and a later one with the recent peak gave the same. The scenario's "before" is the same code with the budget switched off.
With flushes and commits at one priority, the scenario gave 0.8 s, 32 s and 17.9 s. We kept commits first, as acknowledged rows come before new ones.

## What it does not fix

**Tables that need more puts than the store takes still miss both time limits.** The budget stops the flood, and adds no room. The longest waits were all on a few tables while the median stayed under 2 s.
From reading `Admission`, a newcomer may pass waiting tables when a commit's room comes free; we did not trace it. The cure for the cost itself is fewer puts for a quiet table's tick.

On real nodes, 3,000 tables on three nodes met S3's 3,500 writes and 5,500 reads a second, and then one node was killed. Four cores ran everything, on a machine that other work kept full, so only large differences count.

| Code | Puts a second | Before the kill: median ack, longest, slowest row | After it |
|---|---|---|---|
| 0.3.0, twice | 6,659; 4,926 | 1.8 s, 30 s, 7.9 s; 1.9 s, 30 s, 7.7 s | 1.9 s, 18 s, 13.5 s; 3.0 s, 24 s, 14.2 s |
| The first three steps, twice | 2,006; 1,917 | 17 s, 45 s, 29 s; 14 s, 47 s, 25 s | 15 s, 74 s, 20 s; 9.9 s, 74 s, 31 s |
| With the recent peak | 2,724 | 8.7 s, 39 s, 18.6 s | 2.5 s, 28 s, 14.9 s |
| And with reads of records passing | 3,206 | 5.1 s, 36 s, 7.9 s | 1.9 s, 19 s, 14.4 s |

The last two rows also have other changes to the nodes. **Our first budget made this case much worse.** Besides cutting too deep, it put commits' reads in one queue with routers' polls of bucket records and with loads, which the same code serves.
That is our reading of the last row, from one run. Reads of records now never wait, as before the budget, so a flood of them is not limited. To limit it, polls and loads need a priority of their own.
The median acknowledgement before the kill is still worse than without a budget.
