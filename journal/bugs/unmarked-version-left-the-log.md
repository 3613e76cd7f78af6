# Rows left the log before their version had a mark

**Found by** reading. It was what [the mark for streamed rows](head-lost-streamed-rows.md) had left open. The manual called it a term, but it was a choice of cost.

**How it showed.** A committer made a version, and died or could not raise the head's mark. The rows were then trimmed from the log. If the store lost that version, a new node served the head before it, and the rows were gone.

**Cause.** Three steps let go of rows on the word of a head alone: the replay start, a drain, and an heir's retiring of a dead log.

**Fix.** All three now wait for the mark, and raise it if the committer has not. So either the mark shows that the head has gone back, or a log still has the rows and its heir commits them again.
No reader can have seen the lost version, since [loads wait for the mark](served-before-its-mark.md). If the bucket changed hands in between, its record shows the loss, and the head is named as damaged.

No flush, rescue or handoff waits, so the limits of `CommitTest` that the first attempt broke now hold. If one table's mark cannot be raised, its segments are kept like those of a late table, and the rest of the log is trimmed.

| Option | Verdict |
|---|---|
| Raise the marks at each checkpoint | The replay start would move only every 4 s, and takeovers would read more. Not built. |
| The committer tells owners of the mark in its next answer | An idle table has no next answer, so it needs the read too. Not built. |
| **Each owner reads the mark 0.4 s after its commit** | Chosen |

**Cost.** One small read for each version, by each owner that is not the committer. Rows stay in the log about half a second longer. A drain takes up to two more trips, and fails while the store refuses the mark. This was not measured on real processes.

**Tests.** In `MarkStoriesTest`: `rowsOfAnUnmarkedVersionOutlastTheTrimmingOfTheirLog`, `anHeirRaisesTheMarkOfACommitterThatDiedJustAfterItsVersion`, `aDrainedNodeKeepsItsLogUntilTheMarkIsRaised` and `aMarkThatCannotBeRaisedKeepsNoOtherTablesSegments`.

They replace a test that was wrong. It killed every node just after the swap, set the head back, and required that it not be served. But the store then holds just what it would had the swap never landed, and that head must be served. What can be required is that the rows return.
