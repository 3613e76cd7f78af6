# Java's producer doubled a record after a new leader had answered

**Found by** the second test of the clients. A leader stored records 1 and 2, and died before it answered. The next leader acknowledged record 3. Record 1 then timed out, record 2 came again in a new epoch, and the table had 1, 2, 3, 2. Release 0.4.0 did the same.

**Cause:** for a client that called itself Java's, the node took its own acknowledgement to mean that all earlier answers had been heard, and skipped [the check for renumbered records](../decisions/renumbered-records.md).

**Fix:** that trust is deleted, with the client's name. Every producer's new epoch is checked.

Trusting only a connection that has seen all earlier batches would have mended this case. But it was the third version of that trust to double a record, and it would still rest on a name.

**Cost:** after a failed record, Java's producer too gets "may be stored" for a new record that equals a recent one to the millisecond.

**Still open,** by reading only: the check covers five batches, and a new leader can take more while the old one's are unanswered.
A node could answer "retry" to each connection's first batch, since a producer retries only its oldest one. That would make every reconnect an error, and KafkaJS reorders concurrent sends at each error. It was not built.

**Tests:** `ProduceTest.noClientStoresAnAcknowledgedRecordAgainInANewEpoch`. `aRecordIsNotDoubledThoughANewLeaderHasTakenManyBatchesSince` is expected to fail.
