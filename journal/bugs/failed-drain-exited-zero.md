# A drain that had committed nothing exited with 0

**Found by** the test of the operator's tools, on 0.2.0. A node that had lost the store said "Drained". A later test found the same of a node that was fenced during its drain, and once a drain that never ended.

**Cause.** A node that was not serving counted as drained, and a table that the end of an incarnation had closed counted as dropped.

**Fix.** One rule covers both: a drain succeeds only if every incarnation of the process that logged rows is retired on the store. It waits up to 15 s for heirs to do that, and gives its own moves 25 s. A good drain takes one more read.

**Test:** `UnseenDamageStoriesTest.aNodeWhoseRowsAreInNoVersionHasNotBeenDrained`, `aDrainThatCannotCommitFails`.
