# Writes of several keys wait for as long as owners keep failing (open)

**Found by** the check of clients' records, in three cases. No row was lost in any.

| Case | Longest wait on real nodes |
|---|---|
| In turn: five of seven nodes are paused for good, about 2.9 s apart | 15.4, 16.6 and 17.7 s with Python; 8.5 s with Java, once |
| In a split: two nodes are cut from three, and one is paused for 3 s in every 4 | 25.3 and 26.6 s |
| In a storm: three of five nodes are paused at any time, and a fifth of requests fail | 25.9 s |

**Cause.** Such a write is logged by all its owners or by none, so all must be in service together for one bundle. The logs of the first case showed takeovers that ended 2.4 to 4.2 s after their pauses: 1.5 s of silence, and then the freeze, the seal, the verdict, the IDs and the records, at 0.15 to 0.2 s each.
The new owner's read of the head, and the bundle, took 0.9 s more. So each handoff kept the 15 s, but the next began before a bundle fitted in. In a split, a bundle takes about 5 s by itself.

**What we tried.** The only large part that is not a trip to the store is the silence. These are the simulation's median and longest waits, for six or eight seeds.

| Silence before a takeover | In turn, 2.5 s apart | In a split | In a storm |
|---|---|---|---|
| 0.7 s | 13.1, 13.7 s | 24.9, 39.0 s | 33.2, 33.3 s |
| 1.5 s, as it is | 14.6, 15.2 s | 30.9, 37.3 s | 31.6, 33.2 s |
| 3.5 s, to outlast the short pauses | 16.8, 17.7 s | 28.8, 34.5 s | 32.8, 33.4 s |

With 0.7 s, the first case passes only because its failures end after 10 s: the writes still wait for the last. And a node would be taken over for one late heartbeat. So we changed nothing.

Two designs were weighed, and not built. Owners could log their parts one by one, as each is up. But an undecided part holds back every later offset of its bucket, so writes of one key would wait too. Or a troubled table could be gathered on one node. But the moves are handoffs themselves, and that node may not carry the load.

**Tests,** all expected to fail: `KnownMissesTest.writesOfSeveralKeysAreTakenInTimeThoughOwnersArePausedInTurn` and `writesAreTakenInTimeThoughEveryNodeKeepsFailingAmidStoreErrors`, and `BundlesInASplitStoriesTest.nodesArePausedInTurn`.
