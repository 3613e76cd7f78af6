# Two successors of a committer each waited with part of the flushes

**Found by** `TimeLimitStoriesTest.rowsAreVisibleInTimeThoughASpreadTablesCommittersArePausedInTurn`, once other changes had shifted its random draws. One of its 1,000 seeds took 10.1 s.

**Cause.** After a committer's pause, two nodes chose one successor, and a third chose itself. New offers go to whichever successor has last asked about the buckets, but offers that were already out stayed where they were.
So neither successor could make a version. Then an owner that had offered to only one was paused, and the version waited for its log too.

**Fix.** An offer leaves a successor as soon as one with a lower ID is heard to be replacing the same committer.

On the same code with only this change, that seed took 7.0 s, and the slowest of the 1,000 took 8.5 s. Later changes have shifted the draws again, so **no test now fails without the fix**.
