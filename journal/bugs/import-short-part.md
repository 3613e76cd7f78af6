# A short part without `expected_rows` wins

**Found by** the work on [partial parts](import-spark-partial-part.md).

**What was fixed.** A later attempt that did give the right count was told only that it had lost, so its job went on to commit the short part. It now gets 400, with both counts. Python's `write` asks even if it has nothing left to upload.
Tests: `CommitChecksTest.aWorkerThatKnowsTheCountIsToldThatAShortPartHasWon`, `test_a_worker_is_told_that_a_shorter_part_has_won`.

**Why the rest has no fix.** Take a program whose part has two rows, and one whose part has three but whose source ends silently after two. They write the same file and make the same calls.
The first must commit, so the second does. Requiring the count would break every program of 0.2.0, and one that has no count from its source would send that of its files, which checks nothing.
`CommitChecksTest.aPartThatIsCutShortDoesNotWinByLeavingOutItsCount` stays expected to fail.
