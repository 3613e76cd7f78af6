# A drop without a purge deleted the table's files

**Found by** the test of the core, on 0.2.0. A purging drop died before its swap, and the table lived on. It was later dropped without a purge, and every file went.

**Cause.** The collector took any absence of the table for the success of the drop that had left the record.

**Fix.** [The head names each purge](../decisions/deleters-on-the-heads-word.md), and a record that it does not name is discarded.

**Tests:** `DeletersTest.aPurgeWhoseSwapLostIsNotCarriedOutAfterAPlainDrop`, and `anEarlierReleasesPurgeIsCarriedOutOnlyIfItWasDue` for old records.
