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
So an acknowledgement counts only if this connection also refused a batch in that epoch, which explains the new epoch without a timeout.
It also counts if the new batch has two equal records. Otherwise a producer of equal records would be refused in every epoch, and each refusal would begin the next.

Two cases remain, and the bytes on the wire cannot tell either from its opposite:

- A new record that equals a recent one to the millisecond gets the error, if the epoch ended through a timeout or on another connection.
- With `socket.max.fails` other than 1, a record can be doubled if a request times out and, in the same epoch, a record is refused or records are equal. librdkafka's manual advises against that setting, and so does ours.

## A producer that a bucket does not know may start anywhere

Its table has been made again. Kafka takes any first sequence number, and so can lose a batch that a later one overtakes. Firth first answers "retry", because a producer retries from its first unanswered batch, and takes the batch when it comes back.
