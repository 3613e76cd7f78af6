# A stall of the store of just under 10 s breaks the 10 s

**Found by** the check of the clients' record: one of two store processes stalled for 9 s, and rows took 11.4 and 11.8 s. **It is not fixed, and for 9.5 s it cannot be.**

A row that is acknowledged still needs three trips in turn: its file, the manifests that name that, and the head that names those. Each may take 0.2 s, and the head has one key, so it cannot go round a stalled machine.
Take a row that is acknowledged 0.5 s before a stall of 9.5 s. Even if it were flushed at once, its head would be on its way when the stall began, and would land when the row was over 10 s old.

With the tick, a row is up to 2.5 s old when it becomes visible, and a stall can come at the end of that. So the limit holds for stalls of about 7 s. These are 30 seeds each, with half of the keys stalled:

| Stall | Median | Slowest | Slowest, less the stall |
|---|---|---|---|
| 7 s | 8.4 s | 9.8 s | 2.8 s |
| 8 s | 9.7 s | 11.3 s | 3.3 s |
| 9.5 s | 10.9 s | 12.2 s | 2.7 s |

So the slowest rows take at most 0.8 s more than the stall and their usual time, which leaves no room for a takeover or another tick. We did not trace that 0.8 s.
A shorter tick would cover stalls that are up to 1.8 s longer, and would multiply every table's files and commits.

`TimeLimitStoriesTest.rowsAreVisibleInTimeThoughHalfOfTheStoreStallsForUnderTenSeconds` is expected to fail.
