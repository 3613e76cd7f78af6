# A stream that polled all along lost its place on a quiet table

**Found by** the test of retention and history, on 0.4.0. A named Spark job polled a table that stayed unchanged for longer than its history lasts. After the next import, every run failed with "Cannot load current offset at snapshot".

**Causes.** The report named the first. The other two came from reading.

1. A lease held only versions that were committed within the limit, as in [the expiry of quiet tables](quiet-tables.md).
2. A lease was deleted once its object was older than the limit, and a poll that found nothing new did not write it.
3. Spark resumes at the last append. A streaming table usually goes quiet on a compaction, so that append ages out while the polled version is still current.

**Fix.** A polled version counts until five days after it was replaced, and keeps the last append before it at any age. Polls renew the lease every ten minutes, or five times within a shorter limit.
The renewal also rewrites a lease that the store has lost, or that was deleted through another node. Nothing else records that a lease exists, so its loss cannot be named as damage. It can make a stream fail, but not miss rows.

**Cost:** a put every ten minutes for each polling job. A lease can now decide where the root goes, so roots may be written more often. While a job polls a table without appends, removed files stay.

**Test:** `QuietTableTest.aConsumerThatPollsAllAlongKeepsItsPlace`.
