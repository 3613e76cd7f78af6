# A refused batch doubled the one before it

**Found** by reading, and shown with Java's stock producer in `RefusedBatchTest`: a record that was logged at offset 1 was logged again, and acknowledged at offset 2.

**Cause.** A batch whose segment is slow is told to retry after 4 s, though it will land. A batch behind it that did not fit the table was refused for good at once.
After such a refusal a producer raises its epoch and renumbers all its unanswered batches, so the retry looked new. Firth checks records against a schema, so such refusals are ordinary here.

| Option | Verdict |
|---|---|
| Hold the refusal until the connection's earlier batches are answered | Needed, but the earlier batch may wait at another node, or its answer may just have left |
| Let the owner refuse only a batch that is next in sequence | The owner cannot know whether the producer has heard of the earlier one. Not built. |
| Also answer a bad batch with "retry" once, and refuse it when it comes back | Chosen. A producer sends a retry only behind its earlier batches. |

A bad batch now costs its producer one retry. The first batch of an epoch has nothing before it, and is refused at once.

**Not covered.** A producer also renumbers when its own `delivery.timeout.ms` ends, with any broker. Only Java's producer was tested in this race.

[Recorded clients](../runs/recorded-followers-and-kafka.md) then showed the same for gaps, and one rule replaced both mechanisms.
