# Second review of the tests that changed for 0.5.0

A reader who wrote none of the fixes read every change to tests and checkers from 4ba086f2 to 93250e48. [The first review](review-of-changed-tests-for-0.5.md) has earlier ones.
No fault test got a wider limit, a lighter load or other seeds. Three checks had been lost, and five races are mended. No fix was undone to see its test fail.

## Made strict again

| Check | What could pass | Now |
|---|---|---|
| `GainedColumnsTest`, now `ChangedFieldsTest` | Its two cases of required columns were left to `requireUsable`, which had no test | Both are tested there. A rename to a fresh name is rightly harmless. |
| `SharedRulesTest` compares a mark with the rules' counter | Both being 0 | The mark must be positive |
| `RefusedBatchTest` and `ProduceTest` | Java's producer is now refused a new record that equals a recent one. That is [a fix's price](../decisions/renumbered-records.md), but only librdkafka's case counted as a bug. | Java's is an expected failure too. The checks against doubles stand. |

## As strict, or rightly changed

| Change | Verdict |
|---|---|
| `test_heap` allows `MSG_SIZE_TOO_LARGE` | Right: only at a row over the limit, and it must come there. Fetches at a list of 30 MB, and from just before either large row, got no false error. |
| The tests' catalog resends a call that "was held up" | Right: the node has then done nothing. The test of that refusal does not use this catalog. It would hide a needless refusal that passes. |
| `RecordChecker` lets an epoch jump | Right: only upward, over a damaged record, and to close it. The table must still be dropped. |
| `RefusedDropsTest`, now `DropsPastDamageTest` | Stricter: no damage may remain, and only seals in the log |
| `SlowDoublingStoriesTest` allows "outcome unknown" | Right: success must mean that the doubling is done |
| `ErasureTest`'s malformed row | Right: the row may be another's, so it is named, and the erasure does not end before it has gone |
| Spark's overwrites wait for rows to arrive | Right, since one that missed nothing may commit. The refusal is now tested through DataFrames, and no longer as one SQL statement. |
| `TrueRetriesTest`'s shortened paths | Right: the first write was not 0.4.0's. `ReusedIdsTest` and `LegacyRepeatsTest` have writes that were. |
| `LookalikesTest`, `SplittingTest`, the imports of NaN and of a null struct | Right: the old inputs are now refused, and tests demand that |
| `test_kafka_groups` retries fewer errors | Stricter |

The other changes follow new keys, arguments or wording, or add checks.

## Expected failures that went

Most now pass with the same assertions, or stricter ones. Some bugs are fixed only in part, and the README lists the rest of each:

| Bug | What remains | Expected failure |
|---|---|---|
| A Kafka member across a restore | The fix needs `firth mark-restored`, and bare offsets still skip rows | Yes |
| A late commit of offsets | Two jumps of the clock | Yes |
| A key's order across a doubling | A paused parent. The old test was only renamed. | Yes |
| A refused write adds columns | A full heap | Yes |
| Compaction beside two statements | Two of one application | Yes |
| An overwrite that writes nothing | All of it, since its guard [was removed](../bugs/refused-deletes.md) | Yes |

An import of a copied file now stops, where its old test wanted a skip. Neither doubles a row.

## Races

| Test | Race | Found | Now |
|---|---|---|---|
| `test_kafka_restore` | `consume(5, 120)` returned two records at once | It failed on a busy machine | It polls for each |
| `ConnectionLimitTest`, and so `HealthTest` | `/ready` reused a status for 100 ms, and a quick start left one from before the join | The first failed | The node was mended in e5aa33aa, so the tests stay as they were |
| `ClusterTagTest` | Nodes greet each other once, with a timeout of 1 s | By reading | A client's tag makes the node ask again |
| `FullHeapTest` | The node could sum the heap's uses amid the test's claims | By reading | It waits for both kinds of refusal |
| `SearchByTimeTest`'s expected failure | It could pass if a file was named in its log's millisecond | By reading | The log's answer is held for 2 ms |

Two weaknesses stay. Many tests take a node's first answer, or expect no duplicate, so a stall of some seconds can fail them. The expected failure for a member that joins a hung coordinator is not strict, so it will not show a fix.

## The tests that 297dadb4 changed

Another reader found them rightly changed: a truncation must now commit at its first try, which also covers the removed test of a slow report, and the new checks demand exact rows or counts.
Three checks are weaker because [the product now is](../bugs/refused-deletes.md): the empty overwrite and an older Spark's vouching `MERGE` are expected failures that the README lists, but nothing tests any more that such a `MERGE` ends its pause of compaction.
