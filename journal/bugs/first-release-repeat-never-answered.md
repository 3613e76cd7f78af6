# A write of many keys under an ID of 0.1.0 was never answered

**Seen** in [the upgrades of real stores](../runs/upgrades-from-real-releases.md). Other values under an old ID should get `conflict`. One such write of 12 keys was refused for 240 s as `overloaded`, by a cluster with no other load.

**Cause.** Release 0.1.0 stored no digests, so a node looks for a repeat's rows in the table. It made one search for each bucket of the write. Searches run one at a time, and each result was kept for 5 s.
The write could be judged only at a moment when all its results were there. If its searches took over 5 s together, the first result expired before the last came, and was sought again, without end. By reading, a true repeat in a large table could do the same.

**Fix.** `BareIds` takes all of a write's shares as one question, and keeps one answer. It stops at the first share that is not found.

| Not chosen | Why |
|---|---|
| Keep results for longer | A write can have 1,024 shares, so any time is too short for some table |
| One search for all the rows | The limit of 256 MiB would hold for the whole write, and refuse true repeats that pass today |

**A wrong guess.** An earlier run had stood at this step for over two minutes, until its time limit. I put that down to the busy machine, and made the check repeat fewer writes. It may have been this fault.

**Test.** `slow_search` in `audit/upgrade/checks.py` delays each read of the head by 0.9 s. The old code gave no answer in 240 s.
