# A start by time was refused though its rows were kept

**Found** by the test of the core. PyIceberg deleted a row. Ten seconds later three rows came, and one was erased. A follower's start just before those three got `offset_not_kept`, though it could read them by offset. Release 0.4.0 allowed it.

**Cause.** [The refusal of expired times](kafka-leads.md) goes by the first of the erasure's marks that reaches a bucket's floor. But marks are thinned to two thirds of each other's age, so a third or more of the kept time could be refused. The refusal's test had allowed a range of hours.

**Fix.** Marks are now thinned after the floors are known, and the first that reaches them all stays. One is enough, since a start by time asks for all buckets. One for each bucket would make the root grow with the square of their number. The refusal itself is unchanged, so no follower misses rows.

**Cost.** A root has at most one more mark.

**What remains.** In thinned history, one snapshot stands for up to six hours. If the last removed row lies in such a snapshot, the rest of its time is still refused. That now happens only where an erasure [keeps no copy](erasure-gave-up-offsets.md) of the removed file. `ReplayTest.soDoErasuresThatOverlap` is expected to fail.

**Test.** `ReplayTest.erasuresKeepEveryTimeAfterTheLastRowThatAnEngineDeleted` failed before the fix. It also demands that a time before the deleted row is refused.
