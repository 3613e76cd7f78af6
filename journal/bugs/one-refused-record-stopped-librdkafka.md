# One refused record stopped librdkafka's producer for good

**Found by** the independent check of 0.4. The test of Kafka and followers showed three ways to a fatal `OUT_OF_ORDER_SEQUENCE_NUMBER`:

- A bad record was refused while another's answer was lost.
- With no fault, a good record followed a bad one, and equalled an earlier record.
- The producer's table was dropped and made again.

**Cause:** in the first two cases Firth chose that error for a batch that may repeat a stored record. In the third, the new table expected the sequence number 0.

**Fix:** see [the decision](../decisions/renumbered-records.md). The first two cases now fail one batch, and in the third the producer goes on where it was. The second was stored at first, but that [could double a record](librdkafka-ignored-an-acknowledgement.md).

**Tests:** `test_kafka_renumbering.py`, whose first test used to require the stop, and `ProduceTest`'s `anAcknowledgedRecordMayComeAgainUnlessItsAnswerMayHaveBeenIgnored` and `anUnknownProducerStartsAnywhereOnceNoEarlierBatchCanFollow`.
