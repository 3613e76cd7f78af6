# librdkafka could double a record that 0.4.0 caught

**Found by** a review of [the new rules for a producer's epochs](../decisions/renumbered-records.md), by reading. With `socket.max.fails=0`, librdkafka keeps a connection after a timeout, ignores the late answer, and sends the record again in a new epoch.

**Cause:** the node took its acknowledgement for heard if a refusal explained the new epoch, or if the batch had two equal records. Both were guesses.

**Fix:** both guesses are deleted. An acknowledgement counts as heard only for Java's producer, which closes a connection whose answer is late. [That went too](java-producer-doubled-at-a-new-leader.md), later.

**Cost:** after any failed record, librdkafka gets "may be stored" for a new record that equals a recent one to the millisecond. One case of [an earlier bug](one-refused-record-stopped-librdkafka.md) therefore fails a good record again, though the producer goes on.

**Test:** `ProduceTest.noClientStoresAnAcknowledgedRecordAgainInANewEpoch`, with batches built by hand. I did not bring the double about with the stock client.
