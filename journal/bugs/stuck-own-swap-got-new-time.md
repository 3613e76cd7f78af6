# A sole owner waited for its own stuck swap again after each version

**Found by** the simulation's seed 2617, once other changes had shifted its draws. A row took over 10 s after one fault.

**How it showed.** A table's only owner was its own first committer, and got no answer to any swap of the head. Its first swap had landed, unknown to it. After 4 s it turned to the second committer, and so learned that the head had moved. That restarted its 4 s. The second committer then made one version of the first offer to arrive, which restarted them again.

**Cause.** A head that moves was taken as a sign that the first committer works. But a node can see that its own is still in the swap that it was in before.

| Option | Verdict |
|---|---|
| Always count from the start of the node's own swap | Not built. After an outage of the store, or behind a long swap for upkeep, every sole owner would call on rivals at once. |
| **Count from there only if rows were committed while that swap was under way** | The seed's slowest row took 4.1 s. |

**A wrong first try** marked whichever swap was under way when a delivery noticed new rows. A review showed that it may notice late, and so mark a long swap for upkeep that had begun after them. A swap now notes the offsets that it began with.

**Cost.** While that swap lasts, later flushes go to two or three committers at once, which may lose swaps.

**Test:** `StuckOwnSwapStoriesTest`. Without the fix, one of its three seeds takes 8.2 s and fails.
