# An erasure by a dropped column ended with its row still there

**Found by** the test of the operator's tools, on 0.4.0. Two erasures went by `email`, and the column was dropped before the file was copied. Both exited with 0, and one customer's row stayed.

**Cause:** the first erasure wrote its copy in the current schema. The second read the missing column as null, and found no match.

**Fix:** [a copy](erasure-changed-unsigned-values.md) keeps the dropped columns of its original. That was in place before this bug was reported.

An engine's rewrite loses the column in the same way, and then nothing can tell which rows matched. So an engine's file that lacks a dropped column of the condition is an obstacle.
Stopping at every drop would be simpler, but dropping a column of personal data right after erasing by it is ordinary use.

**Cost:** an engine's file of new rows, or one that is older than the column, stops such an erasure too, since it looks the same as a rewrite.

**Tests:** `ForeignFileErasureTest.aCopyKeepsADroppedColumnForAnotherErasure` and `anEnginesRewriteWithoutTheDroppedColumnIsAnObstacle`.
