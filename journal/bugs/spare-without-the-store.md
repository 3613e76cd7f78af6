# A node that lost the store held up a new table for over 10 s

**Found by** one seed of the simulation, [7002207](../runs/last-seeds-of-0.4.md). The check of clients' records could not repeat it on real nodes.

Nor could we at first: 750 seeds with three nodes took at most 6.4 s. With ten nodes, 60 of 360 took over 10 s. In so small a cluster every node owns something at once, and the committer is always an heir.

**Causes.**

1. A spare leaves out most heartbeats, and its answers to probes vouch for it. If it has lost the store, it cannot adopt a bucket that it is given, so it stays a spare. In one trace it was frozen 7.5 s after the cut.
2. A frozen node that could not know it went on answering the committer, for none of the buckets that it was asked about. Each answer stopped the clock by which the committer turns to the heirs. Only they can hand on a bucket that was never written to.

**Fixes.** A node that is looking up a bucket is no spare, so it beats at the full rate and its silence is not excused. A node that is out of service refuses the committer's question, as it refuses clients.

| Of 360 seeds | Over 10 s | Slowest row |
|---|---|---|
| Before | 60 | 12.4 s |
| With the first fix | 5 | 13.2 s |
| With both | 0 | 8.6 s |

**Cost:** a spare that routes a write may put one more heartbeat.

**Test:** `TimeLimitStoriesTest.rowsAreVisibleInTimeThoughANodeLosesTheStoreDuringATablesFirstWrites`. It was not run on ten real nodes.
