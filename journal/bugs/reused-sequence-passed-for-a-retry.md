# Other records passed for a Kafka batch's retry

**Found by** the review before 0.4, and shown by the test of Kafka and followers. One producer ID sent 3,000 batches under the same sequence numbers, with different first records and the same last one. 11 were acknowledged and not stored.

**Cause:** [the check for renumbered records](librdkafka-renumbered-logged-records.md) took 56 of a digest's 64 bits for the batch's last record, and left 8 for the rest.

**Fix:** the owner logs a claim before each batch, in the same segment. The claim's digest is the whole hash of the records, and a retry must match both. A batch of 0.4.0 has no claim, and is compared as before.

| Option | Verdict |
|---|---|
| Divide the 64 bits in another way | The offset takes up to 40 of them, so one check or the other stays weak. Not built. |
| Give the digest to the batch, and the claim to its last record | It changes the meaning of stored digests, and needs two ways to compare. Not built. |
| Leave the digest, and add the claim | Chosen |

**Cost:** each batch of an idempotent producer takes two log entries and two write IDs, and is charged as two requests. The effect on speed was not measured.

**Test:** `ProduceTest.otherRecordsNeverPassForARetryThoughTheLastIsTheSame` picks the batches whose digests collide, and sends those. `ProducersTest` covers 0.4.0's batches.
