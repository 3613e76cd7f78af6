# An erased gap stopped librdkafka's consumers

**Found by** the test of Kafka and followers. Behind an erasure of 3,000 rows, kcat exited with "Message at offset 330 might be too large", and confluent-kafka gave 80 errors.

**Cause:** each empty window of offsets was answered with a batch without records. librdkafka takes such an answer for a record that did not fit. It doubles its fetch size each time, and from 1 GiB on reports an error.

**Fix:** the answer is now a commit marker at the window's last offset. Every client passes over control records, and librdkafka does not count them as a misfit.

Reading on until a row is found was not built, since a gap can take longer than any Fetch may. The fix costs nothing.

**Test:** `BatchWriterTest.recordsKeepTheirOffsetsAcrossGapsAndAControlBatchPassesOne`.
