# A node that gave up a table pointed its heirs at segments that it had deleted

**Found by** the test of the core, on real processes. It came with [keeping rows until their mark](unmarked-version-left-the-log.md), and was in no release.

**How it showed.** The store refused one table's mark for half a minute, and the table's owner was drained. Its replay start went back from 54 to 10, and no heir could seal the log. If another table had uncommitted rows in that log, they were never committed, and that table refused all writes. Each case showed in 2 of 2 runs.

**Cause.** A late table's segments are named in the holdings, and the replay start moves past them. A checkpoint left out every table of which the node had no bucket, since a bucket leaves only when its rows are committed. But rows now stay in the log after their commit. So the table's segments were deleted, and the replay start, which counts every table that the holdings do not keep, went back to them.

The simulation missed it because no check compared a node's record with the segments that were left. Only an heir could notice, and no story had both a failing mark and a handoff.

**Fix.** The checkpoint no longer leaves such tables out. What a table keeps depends on its rows alone.

| How a table is given up | Finding |
|---|---|
| Drain | It had the bug. |
| Doubling | It had the bug when the new buckets went to other nodes, in 2 of 3 seeds. |
| Move | It hands buckets on by the same code as a drain. It has no story of its own. |
| Drop | It was right: the unmarked rows are forgotten with the table. |
| Takeover | By the code, it was right: an heir changes no replay start, and deletes nothing before it retires the record. |

| Option | Verdict |
|---|---|
| A handoff waits for the mark | The buckets would take no writes for as long as the mark fails. Not built. |
| Never let the replay start fall | The needed segments would still be deleted, and nothing would show it. Not built. |
| **Keep the table in the holdings** | Chosen. Tables with overdue bundles were already kept without buckets. |

**Cost.** The table's segments stay until its mark is raised, as was meant.

**Tests.** `GivenUpTableStoriesTest`. Both cases on real processes now hold, in one run each, as do their controls.

**Not done.** A check for every story and seed was tried: no record that is not retired may ask for a deleted segment. Without the fix it failed both stories of a drain in all three seeds, and it showed the bug in a doubling. It was left out because it had not yet run against the whole simulation. By themselves, the stories fail without the fix in 7 of 12 cases: all six of a drain, and one of a doubling.

A first version of the stories also held the owner's reads of the mark. The node then rightly gave way to one that could read it, so no planned handoff took place.
