# An erasure waited ten minutes for a segment that landed twice

**Found** by `ErasureStoriesTest.fillersAheadOfAnIdleLogHoldNoErasureUp` with seed 17. The erasure was still `starting` after two minutes.

**Cause.** The fillers that the story is about had no part in it. An erasure lists the logs and waits until those segments are gone. The trace showed what happened to one that stayed:

| Time, s | Slot 5 |
|---|---|
| 8.7 | A slow put lands. Its hedged copies are still under way. |
| 10.0 | Its rows are committed, and the owner deletes it |
| 10.2 | One more copy lands, and the put-if-absent succeeds again |

An owner lists its log for such segments every ten minutes. So this was a long wait and no hang. Another story knew the case, and allowed 15 minutes.

| Option | Verdict |
|---|---|
| List the log more often | Every node would pay for listings all the time, for a rare command. Not built. |
| List it after any hedged put | A copy can land at any later time, so the wait would only be rarer. Not built. |
| The erasure deletes what lies below a node's replay start | Only the owner knows which older slots it is about to keep, and a mistake loses rows. Not built. |
| **While it waits, the erasure asks the nodes to list their logs** | It costs nothing without an erasure, and only the owner deletes. If the calls are lost, the ten minutes still apply. |

**Tests.** The story that stores a deleted segment again now allows two minutes. All 19 erasure stories then passed with each of 100 other values of `firth.sim.shift` (100 to 397, in steps of 3): 1,900 runs.
