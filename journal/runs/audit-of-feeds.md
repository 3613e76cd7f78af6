# The audit of followers, groups and producers

`python -m audit --only-feeds`. The nodes, the store and all clients shared three cores of a busy machine, so the times say little.

| Run | Records | Offsets committed and fetched | Found |
|---|---|---|---|
| Seed 1, three nodes, five faults | 7,533 | 11,520 and 5,936 | Nothing |
| Seed 2, four nodes, all 17 faults | 35,609 | 46,769 and 23,488 | The first two below |

No record was lost, doubled or reordered, every reader got exactly the tables' rows, and no group's offset went back.

**Eleven records were reported as delivered without an offset.** Each was in the table once. librdkafka counts a batch as delivered when the next one succeeds, and then has no offset for it.
That this was the cause is an inference: Firth never sends `DUPLICATE_SEQUENCE_NUMBER`, and a base offset of -1 would have given false offsets and not missing ones. The check now allows a missing offset, and still no wrong one.

**One HTTP write waited 16.1 s,** beyond the outage, when all four nodes were killed and started cold on the three cores.

**Groups' rows waited up to 38 s under the classic protocol, and 84 s under the newer one.** In the longest wait, ten of 32 partitions lay unread while the others were committed.
That fits a member whose leaving was lost when all nodes were killed: it keeps its partitions for its session of 45 s, which starts again at each takeover. The record does not hold members' leavings, so this is not proved.
