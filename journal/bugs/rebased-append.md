# Incremental readers missed the rows of PyIceberg's upserts

**Found by** the test of upkeep and engines, on 0.4.0. PyIceberg deleted a row and appended two in one transaction, after a flush had made its table stale. The table had the new rows, but Spark's incremental read and its stream did not.

**Cause.** Firth applies such a stale commit to the latest version. It folded the whole chain into one `overwrite`, which incremental readers pass over.

**Fix.** One swap now makes two versions: the removal with its copies, and then an `append`. A chain that removes a file which it appended cannot be put in that order, so it gets the ordinary conflict.
One version for each of the engine's snapshots would cover that too, but a copied entry needs its sequence number, which is not known before the swap.

**Cost:** one more manifest list for each such commit.

**Test:** `EngineOverwritesTest.theAppendOfAStaleTransactionReachesIncrementalReaders`.
