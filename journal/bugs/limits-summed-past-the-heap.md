# The limits of caches and connections summed to more than the heap

**Found by** the work on [one budget for the heap](../decisions/one-heap-budget.md), by reading. On a node of 1200m, what is kept between requests could reach about 135% of the heap. No run has filled it all.

**Cause:** each cache kept only to its own limit.

| Option | Verdict |
|---|---|
| Halve every limit | Not built. A node with many tables and few connections would lose half its cache for nothing. |
| Have a cache ask for room as it grows | Not built. An idle cache would keep its memory while connections grow. |
| Shrink the caches when the sum is too large | Chosen |

**Fix:** five times a second, a node adds up its state. Above 60% of the heap, it cuts the caches of tables, of followed files and of write IDs to a common share of their limits, an eighth at least.

**Cost:** such a node reads more from the store. It was not measured.

**Tests:** `HeapBudgetTest.cachesShrinkOnlyWhenAllStateTogetherIsTooLarge`, and `FullHeapTest`, which times out without the fix. It fills only the cache of tables, and books the other memory without taking it.

## Small work on top

Connections, schemas, tokens, consumer groups and an owner's latest rows do not shrink. By arithmetic, they and the shrunken caches can take about 80% of the heap at 1200m, and 65% at 8g. Requests of up to 1 MiB were admitted on top of that, with no look at the sum.

**Fix:** while everything that is counted takes over 85% of the heap, a node refuses small requests and new clients too. Writes and readers each keep 3%, and state keeps 60%, so one stuck call cannot shut a node. The sum is made again every 10 ms at most.
Judging writes by the sum without readers was considered first. Readers could then have filled the heap before the writes came on top.

**Cost:** one more reading of the clock for each request or share. It was not measured.

**Test:** `FullHeapTest.smallWritesAndNewClientsAreRefusedWhileAllUsesTogetherFillTheHeap`, which fails without the fix. It too only books the memory. The sizes are still estimates. [A later run](../runs/tables-at-the-limits.md#everything-full-at-once) filled most of these at once on a real node.
