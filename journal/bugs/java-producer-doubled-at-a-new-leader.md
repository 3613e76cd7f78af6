# Java's producer doubled a record after a new leader had answered

**Found by** the second test of the clients. A leader stored records 1 and 2, and died before it answered. The next leader acknowledged record 3. Record 1 then timed out, record 2 came again in a new epoch, and the table had 1, 2, 3, 2. Release 0.4.0 did the same.

**Cause:** for a client that called itself Java's, the node took its own acknowledgement to mean that all earlier answers had been heard, and skipped [the check for renumbered records](../decisions/renumbered-records.md).

**Fix:** that trust is deleted, with the client's name. Every producer's new epoch is checked.

Trusting only a connection that has seen all earlier batches would have mended this case. But it was the third version of that trust to double a record, and it would still rest on a name.

**Cost:** after a failed record, Java's producer too gets "may be stored" for a new record that equals a recent one to the millisecond.

**Test:** `ProduceTest.noClientStoresAnAcknowledgedRecordAgainInANewEpoch`.

## After five more batches

The check covered a producer's last five batches. But five is the limit of one connection, and a new leader can take any number while the old one's are unanswered.

**Fix:** a batch that does not follow the last one on its connection is logged with a second claim. A new epoch is also compared with the five batches before each of the last 16 such claims of its epoch.
Any error makes a producer go back to its oldest unanswered batch. So to pass that bound, its partition would have to change connections 17 times, without one error, while a request stays unanswered.
With Java's own producer, a killed leader and six later batches, the table had each record once, and the renumbered one got "may be stored".

| Option, not built | Why not |
|---|---|
| Answer "retry" to each connection's first batch | Every reconnect would be an error, and every failover would take one more backoff |
| Compare with all of the epoch's batches | It would read the store for each, and refuse every record that ever had an equal |

**Cost:** one claim for each reconnect and partition. A new epoch looks up as many as 85 batches, in place of 5, and a new record that equals the last of any of them gets "may be stored".

**Tests:** `ProduceTest.aRecordIsNotDoubledThoughANewLeaderHasTakenManyBatchesSince`, and `ProducerIdsTest` through merges and takeovers.
