# A refused write was finished after a change of its table

**Found by** the test of the core, with no fault. A used ID came back with one share unchanged, one changed and one new, made for columns that the table no longer had. It got `id_reused`, and its new share was in the table.
From Python, the message did not even say so.

**Cause.** The new share was turned back for its revision, so it did not wait for its siblings' verdict. The node saw one acknowledgement, took the write for one that had begun before the change, and sent the rest to be taken in any case. It did not look at the refusal.

**Fix.** `AcrossChanges.finish`, which HTTP, Flight and Python share, finishes a write only if every share that was not turned back has been acknowledged. A refusal that may pass stops it too, since that bucket may yet find other rows.
The Java client does not have the fault: it ties what it sends again to the shares that are unanswered, and withdraws all at a last refusal.

**Cost.** None, but that a begun write is finished at its next try if one of its buckets did not answer.

**Test.** `ChangedTableTest.aWriteThatOneBucketRefusesIsNotFinishedThoughAnotherHasItsShare`.
