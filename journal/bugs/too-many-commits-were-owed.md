# A full node owed so many commits that rows took 10.1 s

## How it showed

`OverloadTest.rowsAreVisibleInTimeOnNodesWithTooManyTables` has 350 tables on two nodes of 0.3 cores. It failed at 10,088 ms, after changes that had nothing to do with commits. Ten seeds gave 7.6 to 10.1 s, so it had been passing with little to spare.

## Cause

A quiet table's rows wait two ticks for their flush, and then queue behind the commits that the node owes. It could owe those of two more ticks. That is 7.2 s before the flush and the commit themselves, which are slow on such a node.

## What was tried

| The node may owe the commits of | That test, ten seeds: slowest rows, median and worst | Scenario `many-tables`: longest wait after a kill |
|---|---|---|
| 3.6 s, as it was | 8.5, **10.1 s** | 11.8 to 12.2 s in five seeds |
| **3.15 s** | 7.7, 9.6 s | 12.1 to 12.4 s in five seeds |
| 2.7 s | 7.4, 7.8 s | **32 s** in one seed |
| 1.8 s | 6.2, 7.7 s | Not run |

Throughput in the test was the same but for the last row, which lost about 5%. I first chose 2.7 s, and only the second scenario showed its price: an heir of 1,500 tables no longer caught up.

## Fix

3.15 s. The test is unchanged. **The margin is thin on both sides,** since this window counts commits and not the age of the rows that wait for them.
