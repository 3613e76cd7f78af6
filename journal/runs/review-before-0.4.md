# A review of the last changes before 0.4.0

The changes from a7b715db to 34be2c52 were read by someone who wrote none of them. No fault was injected, and no product code was changed. The reading showed no new loss, double, wrong value or hang.

## Changed fault tests

| Test | Finding |
| --- | --- |
| `test_kafka_renumbering` | Stricter. It was expected to fail, and now requires one row and a stopped producer. |
| `CommittedOffsetsTest` | Two cases were replaced by ones that cover them, and also clock steps and a failover. |
| `ProduceTest` | The first record of a new epoch had to differ, since an equal one now stops the producer. A new test requires that. |
| `RefusedBatchTest` | Stricter: its records now have equal timestamps. |
| The erasure with a late segment | Stricter: 120 s in place of 15 minutes. |
| The long spool test | Each hundredth run has a longer backlog. Leaving out the worse harms is optional. |
| `test_key_change`, `IcebergCatalogTest` | The same assertions. |
| The rates of invalid writes | The limit is raised only after the refusal has been seen. |
| The audit's doubling | Only the answer "was held up" is retried, but with no limit on tries. |
| Three stories of bundles | The staging changed, and no assertion did. |
| Followers after an upgrade from 0.1.0 | The exception covers only old rows below the log's start, in tables that 0.1.0 thinned. It takes that start from the node under test. |

## A Kafka batch that passes for another's retry

A batch's digest has 56 bits from its last record and 8 from all its records. To pass wrongly, a batch needs a logged one's producer, epoch and last sequence number, and its last record with the same timestamp, but other records before that. It then passes once in 256 times. A client that only divides the same records anew loses nothing that way. It takes one that gives used numbers to new records within an epoch. From what we know of Java's producer and librdkafka, they begin a new epoch instead. No client was tried.

It is still open. The 64 stored bits also hold the offset, so each bit that is moved to the whole batch doubles the chance of stopping a sound producer. Closing it takes a second stored word for each batch.

## Other code

- **A client's lanes.** In `Session`, a lane that gains unsent writes reaches `pump`, which asks for the next tick. A write's time limit is watched from when it enters a lane.
- **Arrow batches across added columns.** Every earlier column must be unchanged, and no new name may have belonged to another column. Typed JSON, final batches and comparisons are turned back as before.
- **The heap's budget.** Claims for work are released when it ends, also if it throws. A reservation ends within 10 s. `BodyBudget` counts a claim's own bytes as other work, so one above `idleBytes` might be refused for as long as caches fill the heap. That was not reproduced. The debts of `Swelling` were not read.
- **Late commits, the erasure's sweep, shared files of imports, IDs of 0.1.0 and `BundlePace`.** Nothing was found in their diffs.
- **`Basis.Claim.BEGUN`** is still sent only by the simulation, whose writes with it skip the owner's check of the revision.

## A test of groups that failed once

The traceback of `test_members_share_a_table_and_read_each_row_once[consumer]` was lost. Its two admin calls had one try each, with a socket timeout of 5 s, on a machine that ran ten times slower than usual. They are now retried like the file's other calls. That this was the cause is a guess.
