# On a throttled store, nodes acknowledged more than they could commit (open)

**The fix below was undone.** One table whose metadata was refused looked like throttling, filled the smaller limit, and stopped other tables (`RefusedPutsStoriesTest`). A least limit of five did not cure that.

**Found by** the check of clients' records. Three nodes wrote to 40 tables on a store that takes 47 puts a second, and rows took 32 to 40 s to become visible. Writes must wait on such a store, but acknowledged rows should not.

**Causes.**

1. The limit on a node's outstanding commits went by its CPU, and never fell below 256 on an idle machine.
2. Logs never wait for the [budget of requests](../decisions/budget-of-requests.md), and three logs of small segments alone wanted 40 puts a second.
3. A commit that took 7 s was given to another node, 220 times in one run. Each began again with new puts.

**Fix.** The budget now tells how hard the store has throttled since it was last calm. With any throttling, the limit on commits loses its burst, and grows from what has lately been paid. Once over a third of first puts are refused, it stays at about what one tick has paid, and the log has one small put out at a time.

| Step, each with the log's limit | Slowest row of each run, in seconds |
|---|---|
| Before | 37, and 51 on full CPUs |
| As many commits as the last 5 s paid | 20, 21, 24 on full CPUs |
| Half of that, and less while commits are late | 7.6, 11.7 |
| The same, only when over a third is refused | 18, 23, 24, 29 |
| And committers stay | 16, 18 |
| And no burst at any throttling | 9.4, 10.8 |

The third row was the best, and we did not keep it. By our arithmetic, a store that refuses a few percent whatever it is sent would have held a node with many quiet tables to about six commits a second. The fourth row failed because all 40 tables were acknowledged in the first second, before the refusals passed a third.

**A fourth cause** showed when other changes shifted the test's random draws, and one seed took 10.9 s. Rows that are logged just after a tick open the next flush, and a table with an open flush takes writes. So a table whose writes never paused kept its place, however far the limit had fallen. Under heavy throttling, it now queues at each tick.

| A sudden fall, in the simulation | Before: slowest row after 30 s, longest wait | After |
|---|---|---|
| To 100 puts a second | 11.9 s, 57 s | 4.9 s, 39 s |
| To 70 | 10.9 s, 57 s | 5.9 s, 39 s |
| To 47 | 34.9 s, 61 s | 13.8 s, 60 s |

"Before" is the worst of three or four seeds, and "after" of eight. On real nodes, the case that first showed the bug then took 5.5 and 5.9 s, and writes waited 27 and 28 s.

**Keeping slow committers was a mistake, and is undone.** Seed 1251 has one node whose puts of metadata are all refused. That looked like heavy throttling, so the node kept the role, and rows took over 10 s. The third cause is therefore open, and the figures from the fifth step on were measured with that rule still in.

`OverloadTest.rowsAreVisibleInTimeOnNodesWithTooManyTables` then took 10.1 s, after [another fix](spare-without-the-store.md) had changed its course. A full node whose commits queue now allows a quarter of what it has lately paid, where it allowed half. That gave 8.8 s, on that one seed.

**What is left.** Rows that were acknowledged before the store slowed down are still late: 13 to 30 s in those runs before the last step.

**Cost:** on a store that throttles, a node takes about 2.5 s to treble the number of tables that it writes to.

**Test:** `ThrottledStoreStoriesTest`. Without the fix, its rows took 28 to 33 s. Its `writesAreTakenInTimeOnAStoreThatTakesHalf` is expected to fail.
