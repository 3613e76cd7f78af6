# A MERGE that only inserted stopped retention and compaction for an hour

**Found by** the test of retention and engines' deletes, on 0.4.0. After a Spark upsert that matched no row, an old row stayed for all 75 s of the run, with a pass due every 10 s.

**Cause.** Upkeep pauses from a statement's scan until its commit. Only a commit that was no `append` ended the pause, and Iceberg 1.12 commits such a `MERGE` as an `append`.

**Fix.** The head now knows [which application planned the statement](insert-overwrite.md), and any commit of that application ends the pause. Ending it on every append would let an unrelated sink expose a long `DELETE` to compaction.

**Cost.** An application that appends while its own `DELETE` runs ends the pause early. The `DELETE` may then fail, and no row is wrong.

**Test:** `EngineOverwritesTest.aStatementThatOnlyAppendsEndsItsHoldAndAnotherAppendDoesNot`.
