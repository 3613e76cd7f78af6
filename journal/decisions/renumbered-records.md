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
So an acknowledgement counts only if this connection also refused a batch in that epoch, which explains the new epoch without a timeout, and only for a batch of one record.
My first version lacked that last condition, and doubled 397 records in the run below. A request times out with its first record, and its other records come back.
It also counts if the new batch has two equal records. Otherwise a producer of equal records would be refused in every epoch, and each refusal would begin the next.

Two cases remain, and the bytes on the wire cannot tell either from its opposite:

- A new record that equals a recent one to the millisecond gets the error, unless one of those signs holds.
- With `socket.max.fails` other than 1, a record can be doubled if its request passes `socket.timeout.ms` while another is refused, or times out in a batch of equal records. librdkafka's manual advises against that setting, and so does ours.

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

That is one run of each version. No acknowledged record was lost, and no producer stopped. Java's producer never met the race here.

## A producer that a bucket does not know may start anywhere

Its table has been made again. Kafka takes any first sequence number, and so can lose a batch that a later one overtakes. Firth first answers "retry", because a producer retries from its first unanswered batch, and takes the batch when it comes back.
