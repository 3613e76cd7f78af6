# An engine's retry missed the pause that was held for it

**Found by** CI: `aSlowWriterGetsInOnItsFirstRetryWhileFlushesWait` failed now and then. Its clock started at the time of day, so each run met the table's ticks at another point. A sweep of those points failed at 17 of 200, and at 28 once marks had been added to versions.

**Cause.** After a stale commit, flushes wait 3.5 s for the retry. The test's engine takes 2.5 s, and Firth's own trips took the rest. Three had been put in line by other fixes:
a read of the head before the refusal is answered, another before the retry's files are read, and the put of the list's checksum before its manifests are read.

**Fix.** None of the three is waited for any more. The refusal already carries the head. The files are checked beside the read, for the table that the node last saw, and again if it is another. The checksum is stored beside the next read, and still before the commit.
With two removed, 21 of 600 points failed. With all three, none of 180.

**Test.** The same one with the same limits, now at 36 fixed points of a tick.
