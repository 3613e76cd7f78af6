# Faults that lie in Kafka's clients

All are **still open**.

## A producer with default timeouts waits for a paused node

One of two nodes, the partition's leader, was paused while librdkafka took five records a second. By its own log, it sent the other node no request in the next 15 s. So no running node could tell it anything in time.
Java's producer was not logged. It [waits 31 s](../decisions/kafka-port.md), which is its request timeout.

## A member that joins as its coordinator hangs

**Known from** the manual. A `classic` member gives its JoinGroup `max.poll.interval.ms` to be answered, because a rebalance may take that long. Meanwhile it sends no heartbeat, and asks no other node about its group.
Only the hung process holds that connection, and Kafka's protocol lets no node open one to a client. So nothing can reach the member. Kafka's own brokers have the same fault, and the `consumer` protocol has no such request.

By its log, a librdkafka member sent the other node no request in the 15 s after its coordinator was paused.

My first test of this passed, three times of three: with its metadata refreshed every second, librdkafka 2.14 goes on within 15 s. With the default of five minutes it waited, six times of six.

**Test:** `test_a_member_that_joins_as_its_coordinator_hangs_goes_on` is expected to fail.

## KafkaJS reorders concurrent sends

**Found by** [a newcomer's run](../runs/followers-and-kafka-as-a-newcomer.md): one of 20 concurrent sends was told to look up its leader, and arrived after five later ones.

A node stores an idempotent producer's batches only in the order of their numbers. So the client itself had numbered the later sends first, and its requests show no other order.
Redirects could be left out, but a takeover needs the same error, so that would only make the fault rarer.

**Test:** `ProduceTest.recordsKeepTheirOrderThoughAClientNumbersThemAsItSendsThem` is expected to fail. It builds such requests by hand, and does not run KafkaJS.
