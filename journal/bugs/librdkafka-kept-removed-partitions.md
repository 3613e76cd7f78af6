# librdkafka sent to partitions that a restore had removed

**Found by** the third test of the clients. After a restore undid a doubling, half of a producer's records timed out, still after 400 s.

**Cause:** its log showed that it got the new metadata, with one partition, and kept its two. It takes a lower count only with another topic ID.

**Fix:** a topic's ID is its table's UUID, mixed with the restore's epoch. Groups go on storing UUIDs, and their requests and answers are translated at the port.

The risk was that a client would take the topic for a new one, and forget the leader epoch by which it finds a log truncation. The tests of restores, with Java's client and librdkafka, show that both still find it.

**Cost:** every restore changes all topic IDs. Records that already had a removed partition fail.

**Test:** `test_a_producer_leaves_the_partitions_of_an_undone_doubling`.
