# An import whose outcome was lost committed again

**Found by** the test of the operator's tools, in 0.2.0.

**How it showed.** With `imports/outcomes/<id>` deleted, the same command committed the same files under the same snapshot ID, and Iceberg's Java library could no longer load the table.

**Cause.** No mark and no outcome was taken for "never opened".

**Fix.** A part's record proves that the import was opened. The order matters, since another node may open it and take a part at any moment: the record is seen first, and then the head and the outcome are read again.
If both are still empty, the call fails and names the missing object. An aborted import without parts can still reopen, and has nothing to double.

**Test.** `CommitChecksTest.aLostOutcomeDoesNotReopenItsImport`.

**Cost.** One listing in each new plan. The error is one that clients retry, so `firth import` takes up to two minutes to give it.
