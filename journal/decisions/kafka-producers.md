# A Kafka producer's state is its highest write ID

## The problem

An idempotent producer needs its partition's owner to know its epoch and next sequence number, and to answer a retry with the first offset.
That must hold through takeovers, moves, doublings and restarts. Write IDs already survive all of those, but a bucket could only say whether it had one, and kept offsets for a minute.

## Decisions

| Question | Chosen | Considered, and not built |
|---|---|---|
| Where is a producer's state? | In its IDs. A batch is numbered by its epoch and its end, so the highest number is the state. `BucketIds.highestNumber` reads at most one block of each run, and the owner caches the answer. | Asking only whether the batch before is known. That takes two batches with one start, and cannot fence an epoch. |
| How does an old retry get its offset? | The stored digest is the records' hash plus the offset. A retry subtracts its hash, and counts if the result is an offset that the bucket has. It costs no byte and holds for the table's life. Other records pass with a chance of the bucket's rows in 2^64. | Keeping details for ten minutes. That costs every writer memory, and still ends. |
| How is a batch told from other writes? | Its ID begins with a space, which every other way in already refuses. So nobody can choose such an ID, and the log needs no new field. | A flag in the share and the log |
| A retry whose records no longer fit | The digest is of the records, so the node asks with one empty row, marked as a repeat | Converting under each earlier schema, as for HTTP |
| Other writers on a table without a key | All their rows go to bucket 0, as if they had one key. Bundles, homes and doublings needed no change. One owner takes them all. | Sending a write to its ID's home, which a doubling would move |
| The order of such a table's files | `_bucket` stands for the key | No order, which the merger cannot do |

With a key, one key's rows may lie in several buckets. Files are still sorted by key, so pruning works, but a declared order of key and `_offset` is refused.

## "Out of sequence" must be true

A client that hears it for its next batch stops, or renumbers. A replaced owner would say it of batches that follow those its successor took.
So the owner first reads its bucket's record. The first node also reports a gap as retriable while it awaits the retry that fills it.

With that read removed, 400 seeds still passed, and so did my first two stories: a node that wakes from a pause refuses all writes until a heartbeat lands.
`ProducerStoriesTest` now replaces an isolated owner between two of its heartbeats, and fails without the read on all three seeds.

## What went wrong

- I added the offset to the digest where an owner stores an ID, and missed that an heir stores a dead log's IDs by another path. A retry after a takeover got offset 0.
  The simulation failed 21 of its first 49 seeds for it. After the fix, 1,200 passed.
- The simulation's Parquet reader took the header's field `value` for the column of that name.
- Until Fetch was listed, librdkafka sent the oldest record format, which is refused.

## Left open

librdkafka reports no offset for a batch whose success it infers from the next one's.
