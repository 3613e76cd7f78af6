# librdkafka renumbered records that were logged

**Found** by [recorded clients](../runs/recorded-followers-and-kafka.md): 592 of 30,264 records were doubled.

## Cause

When any record is refused or times out, librdkafka waits for its open requests to end, raises its epoch without asking, and numbers every partition's queue from 0.
A batch whose answer was lost is in that queue, and looks new. Reading its source gave three facts:

- The queue keeps its order, and loses records only at its head, as they expire.
- A retried batch keeps its bounds. If its first record has expired, the rest is sent together, perhaps with later records.
- `OUT_OF_ORDER_SEQUENCE_NUMBER` for an epoch's first batch is fatal, and reports its records as possibly persisted.

So an epoch that repeats any logged record has, in its first batch, the last record of one of the producer's last five batches.

## Options

| Option | Verdict |
|---|---|
| Give no answer that makes it renumber | Timeouts need no answer. Not built. |
| Refuse every new epoch | Each bad record would stop the producer. Not built. |
| Refuse one unless its connection has carried all earlier answers | It would stop producers after every move or outage. Not built. |
| Compare whole batches' digests | It misses a batch that has lost its first records. Not built. |
| Read the last rows back | Old IDs give no offsets, and JSON values are not kept as they were sent. Not built. |
| Skip the records that match | Two new records can be equal, to the millisecond. Skipping one would lose it in silence. Not built. |
| Stop the producer if a record matches | Chosen |

56 bits of a batch's digest now come from its last record, and 8 from all its records. An epoch's first batch takes a hash of each record to its owner, which compares them with the producer's last five digests.
Nothing more is stored, and the check holds through takeovers because the IDs do.

It has two costs. A producer that has had a failure is also stopped by a new record that equals the last of a recent batch in timestamp, key, value and headers.
And a batch that reuses another's sequence numbers and its last record passes for its retry once in 256 times. Kafka compares no records there.

Java's producer is not checked. It answers that error with yet another epoch, so equal records would hold it until they expired, and it doubled nothing below.

## With real clients

A relay swallowed the answers to Produce for 0.1 to 4 s, and then cut all connections, every few seconds for a minute. Each producer sent about 200 numbered records a second to four partitions of one broker.
One record in 400 was bad: no JSON for Firth, and without a key on a compacted topic for Kafka. These are records doubled, of those logged, in one run each. The script is not in this repository.

| Producer | Kafka 4.4 | Firth before | Firth after |
|---|---|---|---|
| librdkafka 2.14, bad records | 7 of 9,949 | 23 of 8,898 | 0 of 8,746 |
| librdkafka, `message.timeout.ms=3000` | 1,571 of 11,890 | 3,431 of 11,401 | 0 of 10,575; stopped five times |
| librdkafka as the manual advises: no timeout, and nothing refused | 0 of 12,964 | 0 of 12,343 | 0 of 12,459 |
| Java 4.4, bad records | 0 of 9,702 | 0 of 4,428 | 0 of 4,070 |
| Java, `delivery.timeout.ms=3000` | 0 of 8,804 | 0 of 7,287 | 0 of 8,489 |

No acknowledged record was lost. Kafka has the same fault. In the first row's last run the producer was never stopped, so it did not meet the race. `test_kafka_renumbering.py` forces it.
