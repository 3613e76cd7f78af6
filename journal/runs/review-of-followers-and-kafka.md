# A review of followers and Kafka's protocol

The changes since 374beaea were read for anything that loses, doubles, reorders or alters a row, turns a group's offset back, deletes a live file or gives a token too much.
The reader had written none of them. Each finding was shown by a failing test before its fix.

| Finding | Cause | Fix |
|---|---|---|
| Java's idempotent producer [doubled a record](../bugs/refused-batch-doubled-another.md) | A final refusal behind a batch in doubt | The refusal waits |
| A group's offset [went back](../decisions/consumer-groups.md#commits-have-no-sequence-numbers) behind one address | Connections to different nodes had no order | They are ordered by the cluster's clock. Gaps remain, and are listed there. |
| A robot's token gave consumers another robot's key | Only Produce checked the record's key, and every protocol can fill `_key` | The one check of a token's rows covers that column |
| A follower got a key's rows out of order | Release 0.3.0 did not record where a doubled bucket began, so it did not wait for its parent | The start is found in the files, once on each node |

Nothing was found in the owner's rows for followers, the spare folder and the collector, sorting by the first key, erasure, the checks of imported pages, typed JSON, the Java spool,
the trailer's aborts, checksums, the binary messages, partial frames, owners' epochs or the client's session. That rests on reading alone.
Not read: most of the Python client, the groups' rebalancing and assignors, Metadata, and the Arrow writer.

A second reading, up to 17da13e3, took in following past an erasure and the wider rule for refusals, and found nothing.

## Changed fault tests

| Test | Verdict |
|---|---|
| `BundleOutcomeStoriesTest` | Stricter: any byte of a verdict is flipped again, and one story is new |
| `LargeClusterTest`, `SlowKeysStoriesTest`, `ErasureTest`, `test_backup`, `test_erase` | Stricter: only added checks |
| `TailStoriesTest`, `StreamServerTest`, `safeguards.toml` | As strict: code has moved |
| The simulation's load, ledger, splits and Parquet view | As strict: the same draws, and exceptions only for producers' batches |
| The audit's history, verdict and workload | As strict: produced rows have their own check. Only `--only-feeds` skips the other counts. |
| `test_spool`, `SpooledWriterTest` | As strict about faults. A spool of 4,000 bytes need hold only 3,400 and not 3,700, as its index takes room. |
| `FollowChecker`, `ErasureStoriesTest` | Gaps are allowed only over rows that are being erased, and an erased row now fails |
| `bench`'s gateways | The same rows, now in the order of their buckets and in one piece, so the client no longer joins them |
| The audit's check of delivered offsets, and `test_kafka_producer_faults` | Weaker, and rightly: librdkafka may report no offset, by its implicit acknowledgement. A wrong one still fails, and Java's must be exact. The second test had not failed so. |

`test_kafka_producer_faults` failed once because it changed its table through a node that had just woken. It now uses another.

Two tests had been weakened earlier:

- `CopiedTableTest` again checks that the status lists the table as damaged.
- `ManyTablesStoriesTest` again checks acknowledgements. Its first limit, under 100 other claims by then, is luck: six seeds gave 4 to 780, since claims go on while the write's segment is stored.
  A new story holds all other claims, and wants three writes acknowledged within 2 s. It passed those six seeds.

## Removed safeguards

`bin/remove-safeguards` ran the 31 entries whose files had changed, and the seeds caught 29, each within 800. Two passed 5,000 seeds, as they do at 374beaea:

| Removed | Caught instead by |
|---|---|
| Discarded files wait until no rewrite under way can commit them | `UpkeepTest.aRewriteThatSleptWhileItsFileWasDiscardedCannotCommit` |
| A 404 is believed only if a list agrees | Only `UnseenDamageStoriesTest`'s story of a swapped disk |

## Code that exists twice

Two copies of a stream over a file's pieces became `PiecewiseStream`. Rows are printed by one `JsonRowWriter`, put together by one `Assembler`, and expanded by one `Decompressor`.
Parquet's runs are still decoded twice: by `Hybrid` and `Levels` for Firth's own pages, and by `Runs` for any writer's. The first is on the path of every merge, and was not changed without a measurement.
