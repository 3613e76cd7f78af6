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

## With every other client too

These had four nodes and all 17 faults, on four cores of a machine whose load average reached 100 to 300. The first ran before the fixes of renumbered batches and late commits. **All three exited with 1.**
None found a record lost, doubled or reordered, a reader with other rows than the table's, or an offset that went back. None says whether the time limits hold on a machine with room.

| Run | Records | Longest wait of a write | Also broken |
|---|---|---|---|
| `--feeds --seed 1` | 38,932 | 77.7 s | Five doublings; six slow loads of a table; 400 Python writes given up after 120 s |
| `--only-feeds --seed 2` | 35,076 | 19.1 s, when all nodes started cold | |
| `--feeds --seed 1`, beside other tests on the same cores | 42,383 | 77.9 s | Ten slow loads; Flight, Java and Python writers gave up after 120 s; an HTTP writer failed, for a reason that was not read |

The doublings were the audit's own bug. A node that had been paused answered 409 and asked for the change again, and the audit gave up. It now repeats the change, and the last run made all eight.

The first run's Python writer was on the table whose columns change every 3 to 12 s, and its last refusal was `stale_revision`. It may have been too slow to convert its writes between two changes. That was not traced.
