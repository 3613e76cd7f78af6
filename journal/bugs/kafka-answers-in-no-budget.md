# One Kafka connection's answers hung or ended a node

**Found by** the test of the guards, with a `read` token and one connection:

- It sent 1,000 OffsetFetch requests for a group of 1 MB, and read nothing. Direct memory ran out, another table's writes waited 43 s, and the node never became ready again.
- It sent 1,000 Metadata requests for ten tables of 1,024 buckets. A node of 1.2 GB ran out of heap.

**Cause:** a connection worked on 1,024 requests at once, and limited only those for all topics or groups. It encoded every finished answer whether or not the client read, and counted the bytes afterwards.

**Fix:**

- Only 16 requests may be unanswered, unless their answers are in proportion to their own size.
- An answer over 4 KiB claims its room before it is encoded, or its connection closes. Answers are encoded only while the client reads.
- Metadata claims each topic's partitions before it builds them.
- Answers that repeat a whole group take turns within 32 MiB, and share the members' bytes in place of copying them.

Kafka works on one request at a time. I did not build that, because most requests here take a trip to the store, and librdkafka sends one for each partition or group.

**Cost:** a client that pipelines hundreds of such requests waits longer.

**Tests:** `ConnectionTest`'s `fewQueriesAreUnderWayAtOnce`, `answersAreEncodedOnlyWhileTheClientReads` and `answersThatFindNoRoomCloseTheConnection`. The last two items have no test of their own.
