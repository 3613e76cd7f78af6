# librdkafka's members are late to a re-created table's added partitions

**Found by** the test of the Kafka fixes. A table of two buckets was made again with four. librdkafka's `classic` members lacked 138 of its 300 rows for the 50 s that were watched. Release 0.4.0 missed those partitions too.

**A fix that failed:** after a doubling, a Fetch gets one error, so that its client looks up the partitions. I gave the same error for a successor with more buckets. Its unit test passed, but the real members lacked the same 138 rows, so I took it out.

**Still open.** My guess is that librdkafka rebalances only at its own refresh, every five minutes by default (`topic.metadata.refresh.interval.ms`). I did not wait that long, and no test shows this yet.
