# Java's producer doubled a record after a timeout

**Found by** the test of Kafka and followers. One connection lost its answers, and a record passed `delivery.timeout.ms`. The next record was acknowledged once and stored twice, in 3 of 3 runs.

**Cause:** a client that called itself `apache-kafka-java` was spared [the check for renumbered records](librdkafka-renumbered-logged-records.md). We had assumed that it settles its unanswered batches before it begins an epoch. It does not if a request and a batch time out together.

**Fix:** every client is checked, by [one set of rules](../decisions/renumbered-records.md).

**Cost:** Java's producer can now have a new record failed, if it equals a recent one to the millisecond.

**Tests:** `RefusedBatchTest.aRecordThatTimesOutDoesNotDoubleTheNext`, with the stock producer, and `ProduceTest.anEpochThatBeginsWithLoggedRecordsIsRefused`.
