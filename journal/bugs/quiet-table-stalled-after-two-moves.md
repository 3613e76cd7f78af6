# A quiet table that moved twice stopped committing

A run of `fleet-kill`, with hundreds of moves on a full machine, reported an acknowledged write that was not in its table. A second run left five such tables, of which the one that was followed had not committed after two minutes. That this was their cause is an inference. No release had the fault.

**Cause.** A flush that spoke for all of a table's buckets was offered only to its own node. After a [move with a tail](../decisions/moves-with-tails.md), that node lacked the old owner's last flush, and gave its own back after 3.5 s. Each new offer restarted the 4 s after which a second committer is tried. The old owner's flush lacked an idle bucket, of which the record no longer told once the table had moved again. So each node waited for the other's flush. The rows stayed in their logs.

The seeds had found the same split under the earlier succession, and I had mended it there in one line. The three fixed committers replaced that code, and my story for it passed by another way.

**Why 700 further seeds missed it.** They have at most seven nodes, so the copies of offers mostly reach the new owner. Their writers also seldom stop, and a later flush keeps the 4 s running.

**Fix.** A sole owner keeps its flushes to itself only if they continue the head, or it is the first committer.

**Tests.** `MoveStoriesTest.aQuietTableThatMovesTwiceCommits` failed in all three seeds on nine nodes, and had passed on three. `QuietMovesSeedsTest` moves quiet tables amid slow uploads and failures. Before the fix 10 of 24 seeds stalled, and after it none of 260.

A new offer still restarted the 4 s, until [later](../decisions/chains-of-faults.md).
