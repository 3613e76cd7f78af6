# One set of rules for every Kafka producer's new epoch

After a record fails, a producer begins a new epoch and numbers its unanswered records from 0, though some may be logged. Kafka doubles those. Firth compares the epoch's first batch with the last records of the producer's five latest batches.
In 0.4.0 a match stopped librdkafka for good, and Java's producer was not checked. Each choice was a bug, so the rules were made again together, from both clients' source.

## A match fails the batch, and nothing else

| Answer to a match | Verdict |
|---|---|
| Acknowledge it | After a lost connection, a renumbered record and a new equal one are the same bytes. The new one would be lost in silence. |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | Fatal in librdkafka. Java's producer tries again until the record expires. |
| `INVALID_RECORD` | It says that the record was not stored, which is mostly false. |
| `UNKNOWN_PRODUCER_ID`, as a question | librdkafka sends a fresh record again, and so proves it new, but stops for good if the record was ever retried. |
| `UNKNOWN_SERVER_ERROR`, with "may be stored" | Chosen. Both clients fail that batch, begin another epoch and go on. |

## Nothing is compared if the producer has heard every answer

The node tells the owner which batch this connection last acknowledged. If that is the producer's latest, an equal record is a new one.

That alone would be wrong for librdkafka with `socket.max.fails=0`, which keeps a connection after a timeout and ignores its late answers. It would double records that 0.4.0 caught.
So an acknowledgement counts only if the client calls itself `apache-kafka-java`. That producer always closes such a connection.

Two earlier versions tried to trust librdkafka too:

| An acknowledgement counted | Verdict |
|---|---|
| If the connection had also refused a batch in that epoch | It doubled 397 records in the run below. A request times out with its first record, and its other records come back. |
| The same for a batch of one record, or if the new batch had two equal records | It doubled none in that run, but [still could](../bugs/librdkafka-ignored-an-acknowledgement.md). A double is worse than an error. |

So a new record that equals a recent one to the millisecond gets the error, in Java only after a lost connection. The bytes on the wire cannot tell it from a repeat.
A librdkafka producer that goes on sending that record with a fixed timestamp gets the error each time. `ProduceTest.aNewRecordOfLibrdkafkaIsStoredThoughItEqualsARecentOne` is expected to fail.

## With real clients

A relay swallowed the answers to Produce for 0.1 to 4 s, every few seconds for a minute, and then cut the connection. It cut none for `socket.max.fails=0`. Each producer sent about 11,000 numbered records to four partitions of one node. One record in 401 was bad where that is said. The script is not in this repository.

| Producer | Stored | "May be stored" | Doubled | Doubled by my first version |
|---|---|---|---|---|
| librdkafka, bad records | 5,968 | 0 | 0 | 0 |
| librdkafka, a timeout of 3 s | 8,460 | 140 | 0 | 0 |
| librdkafka, both | 5,319 | 281 | 0 | 0 |
| librdkafka, the timeout and `socket.max.fails=0` | 9,918 | 585 | 0 | 0 |
| The same with bad records | 7,092 | 1,269 | 0 | 397 |
| Java, bad records | 8,459 | 0 | 0 | 0 |
| Java, a timeout of 3 s | 8,536 | 0 | 0 | 0 |
| Java, both | 9,176 | 0 | 0 | 0 |

That is one run of each of the two earlier versions. No acknowledged record was lost, and no producer stopped. Java's producer never met the race here.
In one run with the present rule, the same eight lost and doubled nothing, and only those of librdkafka with a timeout got "may be stored".

## A producer that a bucket does not know may start anywhere

Its table has been made again. Kafka takes any first sequence number, and so can lose a batch that a later one overtakes. Firth first answers "retry", because a producer retries from its first unanswered batch, and takes the batch when it comes back.
