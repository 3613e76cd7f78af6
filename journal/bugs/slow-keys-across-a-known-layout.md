# Slow keys across a known layout stalled the logs

**Found by** [a review of changed tests](../runs/review-of-changed-tests-before-0.6.md). The scenario `slow-keys` had been made to hide the store's layout, and writes waited 16 s with it shown. At e8e0d285 they waited 38 s.

**Cause:** on a store that tells which process holds a key, only processes were marked as slow, and the log never probed its slots. With slow keys on every process, a quarter of the processes were avoided for nothing, and the slow slots on the rest were never found.

| Seeds 0 to 2, with the layout shown | Median ack, s | Longest wait, s |
|---|---|---|
| Before | 3.0, 2.4, 2.3 | 38.0, 38.2, 12.2 |
| A late request always marks its key, and the log always probes | 1.3, 1.1, 1.4 | 7.2, 12.7, 8.8 |
| And a process counts only if at most a quarter are nearly as slow | 0.2, 0.2, 0.2 | 4.3, 3.9, 3.1 |

In the second row, processes were still taken for slow. Their slots were not probed, and used up the fillers. Rows took 8.1 to 9.3 s at the end.

So the log has one way to find slow slots, on every store. A process's mark only spares it some probes. I kept those marks, since [a relieved process passes its probes](../decisions/slow-parts-of-the-store.md), and did not try without them.

**The price** is a read for each slot while any is slow. In seed 0 of `slow-process` and `starved-process`, a node's gets rose from 34 to about 50 a second. The longest waits went from 4.4 to 4.0 s and from 7.8 to 8.9 s, and the slowest rows from 5.3 to 5.6 s and from 7.2 to 8.3 s. One seed cannot tell that from chance.

**Tests:** `CostsTest.writesGetRoundSlowKeysThatLieOnEveryProcessOfTheStore` and `SlowPartsTest.slowKeysOnMostProcessesSayNothingOfOtherKeys`. The scenario no longer hides the layout.
