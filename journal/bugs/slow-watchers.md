# The story of slow watchers failed for 13 seeds in 400

**Found** by running `HealthStoriesTest.watchersThatAreSlowThemselvesWaitLonger` with more seeds than the three that it commits.

**Cause.** The story was wrong. Two watchers stuttered for 2.2 s, and only then was the owner paused, for 2.4 s. A watcher takes off what it has lost in the last 4 s.
By the end of the pause that had shrunk to 1.1 s, so 2.6 s of silence were enough. The pause, the wait for a heartbeat before it and a trip after it make 2.5 to 3 s. The watchers had been well for 2.7 s, and did as the manual says.

**Fix.** The same pause now begins while the watchers still stutter. That holds for 400 seeds, and fails for 99 of 100 if watchers take nothing off. A second story requires that watchers which have recovered wait no longer.

We did not make a watcher keep its allowance for the whole of a silence. The old story would pass, but a takeover after a stall would come up to 1.5 s later, out of the 10 s, only to spare a node a harmless rejoining.

## Two excuses

`Health` gave a node that answers 4 s more if it had no bucket, and 4 s more again while the store lost requests. It now gives them once.
A probe's answer says whether the store is losing the node's requests, where that was a second meaning of "the trial has passed".
