# A key's order breaks across a doubling for Kafka's clients

**Still open,** in both of its forms. Kafka has the same faults when partitions are added.

## Producers

**Found by** the test of the clients, with no fault. After a doubling, a producer went on in the parent bucket until it refreshed its metadata, and then in the child, which starts at the doubling's offset. 368 of 816 rows had a higher `_offset` than a later row of their key.

**Done:** a connection's first batch in each partition after a doubling is told to look the leader up again. An idempotent producer then learns of the new partitions at once, and not after five minutes. That narrows the fault and does not end it, because clients never move a record that already has its partition.

| Option | Verdict |
|---|---|
| Move such records to the child | The node does not know the partitioner, and an answer names one partition's offsets. |
| Refuse them | They look like records that belong in the parent. |
| Show the new partitions some seconds before the split | An idle producer still sends one late batch. |
| Start the children of such a table far above their parents | It would make `_offset` order each key, and is the fix left to try. A follower would need the parent's offset apart from the child's `start`, which breaks the manual's recipe, and could still get late parent rows after the child's. Not built. |

## Consumers

**Known from** the manual, and shown by the test of Kafka and followers: 7,500 of 20,080 rows came after a later row of their key.

A follower holds a child back until its parent has been read. A Fetch names no group and no client, and the parent may be read through another node or by nobody. So a Fetch of the child that must wait is the same, byte for byte, as one that must be answered.
A coordinator could withhold the child until the parent's offset is committed, under the `consumer` protocol only. A group that keeps its offsets elsewhere would then never read it. Nothing was built.

**Tests:** `DoublingTest`. Two of its three are expected to fail.
