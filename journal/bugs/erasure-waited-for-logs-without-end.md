# An erasure could wait for the logs without end

**Found by** the last check of 0.6, where one stayed in `starting` for 263 s amid faults, and by a story that was expected to fail, in which it waits for as long as any table cannot commit.

**Causes.** An erasure waits until the log segments of its first look are deleted. That list was only in memory, so each node that took the erasure over made a new one. The same held for the collector's notes, and for the 32 s that followers get. And the list had every segment, though a table that cannot commit keeps its own for hours.

**Fix.** The lists are stored, and the 32 s also count by the store's clock. A segment that outlasts two looks is read, and is no longer awaited if its index has no part of the table.

| Option | Verdict |
|---|---|
| Store only the time of the newest segment | Smaller, but a restore gives each segment a later time, and the erasure would then pass rows that are in no version |
| Put the list in the erasure's record | That is swapped every 2 s, and a large cluster has thousands of segments |
| **An object of its own, which may be lost** | Chosen. Any later look is as safe, so it needs no level. |

My first list had no `format`, and so got no checksum and was never believed. The test caught that.

**What is left.** A segment that has parts of both the stuck table and the erased one is still awaited. It may hold the very rows, and a segment cannot be changed: heirs read it by its offsets and checksums. Testing its rows against the condition would spare some of these, and was not tried.

An erasure whose passes take over 8 s can also still starve beside an engine that commits during each. I found no fix that keeps the promises. All that engines add before `expiring` must be read, so the engine must be stopped for one pass. Its commit cannot be held for longer, as it then gets 500 with an unknown outcome, and refusing it fails the job after four retries. Sealing at an earlier version would leave rows that the manual says are erased. `ErasureFaultsTest.anEngineThatCommitsDuringEveryLongPassWaitsForOne` stays expected to fail.

**Tests:** `ErasureFaultsTest.itEndsThoughItsNodeChangesSoonerThanALogIsDeleted`, and `ErasureStoriesTest.anErasureEndsThoughAnotherTableCannotCommit`, which is no longer expected to fail.
