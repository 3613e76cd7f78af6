# A key's order breaks across a doubling for Kafka's clients

**Fixed for consumers that keep reading. For producers, the doubling [now needs consent](doubling-reordered-kafka-records-by-default.md).** Kafka has both faults when partitions are added.

## Producers

**Found by** the test of the clients, with no fault. After a doubling, a producer went on in the parent bucket until it refreshed its metadata, and then in the child, which starts at the doubling's offset. 368 of 816 rows had a higher `_offset` than a later row of their key.

**Done:** a connection's first batch in each partition after a doubling is told to look the leader up again. An idempotent producer then learns of the new partitions at once, and not after five minutes. That narrows the fault and does not end it, because clients never move a record that already has its partition.

| Option | Verdict |
|---|---|
| Move such records to the child | The node does not know the partitioner, and an answer names one partition's offsets. |
| Refuse them | They look like records that belong in the parent. |
| Show the new partitions some seconds before the split | An idle producer still sends one late batch. |
| Start the children of such a table far above their parents | It would make `_offset` order each key. But released followers read a parent up to its child's `start`, and would wait for ever. Readers would also still get late parent rows after the child's. Not built. |

No node can put those records in order for readers. When a record reaches the child, an earlier one of its key may still lie in the producer's queue for the parent, and nothing in the request says so.

A relay captured the first request of two librdkafka producers after a doubling. One chose partitions by key, and the other named partition 0. Their 116 bytes differed only in the random producer ID and the checksum.
The first producer's next record went to the child, and got the same offset, 2, so its order needed the captured one refused or moved. The second stayed in the parent, and needed it stored there.

## Consumers

**Known from** the manual, and shown by the test of Kafka and followers: 7,500 of 20,080 rows came after a later row of their key.

**Cause:** a follower holds a child back until its parent has been read, and nothing did that for a Fetch.

**Fix:** a read at a child's first offset waits. Its node asks all nodes once a second how far the consumer has come: what its connections last fetched, and what its groups have committed.
A parent that the consumer reads itself counts as far as it was fetched. Another member's counts as far as it was committed, since a client fetches long before its program handles the rows.

A Fetch names no group or member, so a consumer is known by its host and client ID. At first this file said that a Fetch names no client either, and gave up.

| Option, not built | Why not |
|---|---|
| The coordinator withholds the child | A new group at `latest` would miss the rows that come meanwhile, `kcat -e` would end without the child, and consumers in no group gain nothing. |
| Give a parent and its children one leader, so that one connection sees all | A table that grew from one bucket would pass through one node for good, and members would still differ. |
| Wait without limit | A group that keeps its offsets elsewhere would never get the child. |

Reading my first version showed two faults. It forgot a wait after 10 s, so a consumer that seldom fetches would never have got the child. And a member that lost the child for a moment passed for one in no group.

The third test of the clients found two more:

- A member that worked 22 s between polls never got a grandchild. Each expiry of its cursor changed its position, and any change counted as progress. Now only a new highest offset does.
- Beside a twin with the same host and client ID that had caught up, 3,800 of 30,600 rows came late. I had thought that a twin could only cause a wait, but its offset ended the wait before the consumer's own first Fetch. Now no wait ends in its first second, and the lowest of all connections' offsets counts.

The fourth found three:

- A member went back to the beginning while the child waited, and 38,315 of 200,200 rows came late. Reading the parent again passed for standing still. A lower fetched offset now starts the count of progress anew.
- A consumer in no group took over 10 s for each Fetch, and about 15,000 of 40,200 rows came late. Its expired cursor passed for one that does not read the parent. A wait now remembers the last fetched offset.
- An erasure gave up a child's first offsets and none of its parent's, and 15,251 of 40,199 rows came late. Only a read at the child's very start waited. Now one at its earliest kept offset does too, if a parent still has earlier rows.
  That costs a read of the head when a consumer arrives in a child or goes back. Waiting at any first read would need none, but every task of Spark would then wait 1 s, for as long as the table lives.

**Cost:** at a child's first offset, every consumer waits 1 s, and up to 13 s if the parent's leader has just changed. A member waits for the next commit, or 30 s if none comes. Each waiting connection makes one call a second to each node.

**What no node can fix:** the two limits. A consumer that has paused the parent sends the same requests as one that will never read it. A capture with librdkafka showed the same Fetch of 86 bytes from both, apart from its correlation ID.

A later test of Kafka and followers found two more, which 0.4.0 has too.

- A member began at `latest` beside an empty child, and then went back. Its finished wait still counted, so new records overtook 18,617 of the parent's 30,000.
  Now the parents are looked at again just before a child's first rows are sent, and a fetched or committed offset that has fallen begins a new wait. That Fetch takes at least 1 s. Checking at the read would not do, since a page can be held for 10 s. No node can take back an answer that is on its way as the consumer goes back.
- The child's first record had been erased, so a search by time gave its second offset, where nothing waits. 27,649 records came late. The search now answers with the child's earliest offset if it has passed over no record.

**Looked at again, and still open.** By reasoning alone, two narrower rules fail too. Waiting without limit for a group that commits would stop it for good if the parent's last rows are erased, or if it commits the offset of its last record and not the next. Waiting without limit for a member that has the parent itself would deadlock a program that pauses one partition until another has data, as a merge by time does. A node now logs each wait that it gives up, which is a sign and no fix. `ParentsTest.aChildWaitsForAPausedParent` is expected to fail.

**Tests:** `DoublingTest.aGroupGetsAKeysRecordsInOrder` with Java's client and `test_members_get_a_keys_rows_in_order_across_a_doubling` with librdkafka, both under both protocols. `ParentsTest` has the rules.
