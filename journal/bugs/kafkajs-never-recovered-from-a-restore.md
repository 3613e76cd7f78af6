# KafkaJS failed every send after a restore

**Found by** the test of the clients. A restore lost five records of an idempotent producer. All 30 later sends failed, where the manual promises one.

**Cause.** The gap in its numbers fails a batch, after which Java's and librdkafka's producers begin a new epoch. KafkaJS gives its next records the same numbers, so the gap stayed.

**Fix.** The owner remembers the start and the hash of the batch that it refused for good. Other records at that start show that the producer has heard the refusal and given that batch up, so they are taken. A late batch from within the gap is still refused.

Refusing only the first batch that arrives was not enough, by reasoning: its answer may be lost, and the retry would then pass with the loss unreported. If the bucket moves in between, one more batch fails.

**Test:** `ProduceTest.aProducerThatGivesUpABatchAfterAGapGoesOnUnderItsNumbers`.
