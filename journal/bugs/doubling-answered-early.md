# A doubling was answered before it was done

**Found by** the audit with `--cuts`. A node lost part of the store during a doubling, which was answered with 200 after 16 s. Then 54 more shares went under the old number of buckets. Nothing was lost or out of order.

**Cause.** `EngineCommit.awaitDoubling` waited for 15 s, and then answered as if the doubling were done.

A node whose incarnation ended during the wait also took the doubling for done.

We first left it, since the commit stands by then, and an error seemed to tell an engine something false. But the catalog's 500 means only that the outcome is unknown, and a slow change of columns already gets it.

**Fix.** After 15 s, or when the node stops, the answer is that 500, and says that the doubling has begun. The same commit can be sent again, and waits again. `firth table alter` does so by itself.
Waiting without a limit was not built: a damaged table would keep the call, and its memory, for good.

**Cost.** An engine that doubles a table amid faults can get an error for a doubling that ends later.

**Test.** `SlowDoublingStoriesTest.aDoublingSucceedsOnlyOnceItIsDone`. Its case of 30 s was expected to fail until now. The ended incarnation has no test.
