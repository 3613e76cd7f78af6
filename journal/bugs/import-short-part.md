# A short part without `expected_rows` wins

**Found by** the work on [partial parts](import-spark-partial-part.md).

**What was fixed.** A later attempt that did give the right count was told only that it had lost, so its job went on to commit the short part. It now gets 400, with both counts. Python's `write` asks even if it has nothing left to upload.
Tests: `CommitChecksTest.aWorkerThatKnowsTheCountIsToldThatAShortPartHasWon`, `test_a_worker_is_told_that_a_shorter_part_has_won`.

**Why the rest was first left.** A program whose part has two rows makes the same calls as one whose source ends silently after two of three. Requiring the count would break earlier programs, so the test stayed expected to fail.

**The fix, after 0.4.0.** That argument shows only that a node cannot tell the two apart. It does not justify taking the risk by default.
A report now needs `expected_rows`, its own or its plan's, or must say `uncounted`. Python's `write` says so for frames in memory, and refuses other sources before it reads them. `firth import` says so too, since it reads each input to its pinned size.
An option in the plan was rejected, because only the worker knows its source. Plans of earlier releases keep their rule.

**Cost:** workers that gave no count must be changed, as were copies of the earlier reproductions that report parts themselves. One that sends the count of its own files still checks nothing.

**Tests:** `CommitChecksTest.aPartThatIsCutShortDoesNotWinByLeavingOutItsCount`, no longer expected to fail, and `test_a_source_that_could_end_early_needs_a_count`.
