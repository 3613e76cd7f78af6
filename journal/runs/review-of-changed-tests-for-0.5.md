# Review of the tests that changed for 0.5.0

A reader who wrote none of the fixes read the changes to existing tests and checkers from 0.4.0 (931da8ef) to 18f4c663, and asked whether each is as strict as before.
No fault test of 0.4.0 got a wider time limit, a lighter load, or other seeds. Five checks had become weaker. All five are strict again, and pass.

## Made strict again

| Check | What could pass | Now |
|---|---|---|
| `ConsumerTest`'s search by time | An answer of 0 to every search | A later time must find offset 3 |
| The simulation's checkers, which now count from a table's origin | Any origin for the first table of a name | That origin must be 0 |
| `CommitTest`'s table that is made again | Any origin that the table reported | It must be 10,000,000,000 |
| `test_follow`'s doubling by an earlier release | A change in any field but `buckets` | Only the new stamp may differ |
| `DamagedRowsTest`, which is new, and was loosened after its first run | With a limit of 10 bad rows, a file whose 12 rows were all set aside counted as refused, and escaped the accounting | The limit is 12 again |

That last test's floor on one-line JSON files that are read had also gone from a half to a tenth. In fact 62 of 150 are read, and the rest are refused.
Nothing promises a half, and a refusal loses no row, so the floor is now a third.

## Fault tests and checkers that are as strict, or stricter

| Change | Verdict |
|---|---|
| `HandoffStoriesTest` looks at the owner after the whole 4.5 s | Stricter: it sees a bucket return to the dead node |
| `RevisionStoriesTest.loggedRowsKeepTheSpec…` writes before the change, on a faster store | As strict. Its old order needed a claim that no longer exists. It asserts that the write and the change fall between two ticks. |
| The seeds' writes claim to be new | Stricter: an acknowledged write may never be turned back, and `SeedsTest` requires that some writes are |
| Three safeguards name a story in place of a run of seeds | Stricter, since those seeds did not notice their removal |
| The audit expects an exact origin, and gives a held-up doubling 15 s | As strict, and stricter. A planted fault covers the origin. |
| `SecurityTest`'s invalid writes | Stricter: the 429 must come at once, and the limit is never lifted |
| `SpooledWriterTest`'s full spool | Stricter: exact sizes for each length of ID, under the same cap |
| `test_kafka_renumbering` and `ProduceTest` no longer require a fatal error | As strict: the same fault, an exact error, and in the former an exact count of rows |
| `ProduceTest`'s equal records, which is new and was then rewritten | It follows [the final rule](../decisions/renumbered-records.md). What librdkafka lost by that is an expected failure. |
| `LostNamespaceTest` | Stricter: three kinds of damage |
| `CommitChecksTest`'s short part | Stricter: it must now be refused |
| `test_import_python_faults` gives `uncounted` | As strict: each case reaches the same guard |

## Other changes

- `CommittedOffsetsTest` and `ConsumerProtocolTest` still require that a dropped table's offset is refused and not stored. The former still allows at most two swaps for 500 commits.
- `ParquetEncoderTest`, `StandardFileTest`, `BatchWriterTest`, `TimeTravelTest`, `HttpTest`, `JavaClientTest` and `test_import_columns` expect a fix's new answer as exactly as the old one.
- Other changes only follow signatures, fixtures and new defaults: `uncounted`, `append`, no dictionary of UUIDs, and `written` with rows.

## Three things to know

- `ConnectionTest` takes its limit from the product, as before. That limit went from 2 listings to 16 queries of any kind. Two new tests bound the answers' memory.
- `test_statistics`'s test of UUID dictionaries passes, because such files are now refused or converted. No test shows any longer that earlier releases' files hide rows.
- The test of finishing a `firth write` of 0.2.0 was removed with that code. Running such a command again now adds its rows again.

## The log's start in the upgrade check

`_rows_in_log` asks the node where the log starts, but only for a table that 0.1.0 thinned. It then excuses only rows that 0.1.0 wrote or that the next release's tag holds, and the check knows those from its own record.
So the start has an independent upper bound. A node that gave up more of those old rows than it had to would still pass.

## Expected failures for open bugs

The review also added 25 tests that are expected to fail. Each was first run without its mark, and failed on the assertion that shows its bug. Six were also run without their trigger, and passed.

| Story | With the trigger | Without |
|---|---|---|
| Twelve writes of several keys and 6,000 partitions, on two nodes (the test has 14) | Visible after 11.4 s | 3.1 to 4.4 s, with each in one bucket |
| Forty tables on 47 puts a second | Visible after 38 s, and a wait of 42 s | At most 4.1 s and 1.4 s |

Two tries showed nothing. On one node, such large writes were visible in 2.1 s. With every link between five nodes cut, 12 seeds each of two loads kept both limits, so that miss still has no test.

## A later review, from ba5fd2f4 to e118bbde

Another reader, who wrote none of these fixes, asked the same of their changes. No fault test's time limit became wider. Eight checks or cases had been lost, and all are back.

| Test | What was lost | Now |
|---|---|---|
| `HandoffStoriesTest`'s slow heir | A bucket that nobody had taken over within 4.5 s could pass | It must get a new owner in that time. Only then may it be vacant. |
| `UnnoticedDamageStoriesTest`'s hung node | All 16 tables' writes through one node | Both loads run |
| `ReplayTest.anErasureMakesNoGap…` | An engine's files with erased rows that have no offsets | That case runs again, and must give the old floor |
| `ReplayTest`'s times in thinned history | It passes for one erasure, which left the fault of overlapping ones without a test | An expected failure |
| `LoadedFilesTest`'s search for orphans | The expected failure and its known issue were removed, though a commit after the search is still refused | Both are back. The test is in `OrphanSearchTest`, and deletes only old files. |
| `ErasedInputsTest`'s racing commit | With its fix, the test came to open the erasure before the commit begins | The old order runs again. It still leaves paths, so it is an expected failure and a known issue. |
| `ProducerIdsTest` | It took its expected digests from the product | It works them out |
| `SwellingWritesTest` | Its accepted writes no longer had to finish before their thread's next turn | Only the refusal may wait for that |

### Replacements that are right

| Test | Verdict |
|---|---|
| `RevisionStoriesTest`'s renames | The old one was wrong. Its clients named the revision, but a real node names its own once it has checked the rows (`Write`, `CheckedShare`). The limit and the pace are the same, with two more seeds and a write of several keys. |
| `MarkStoriesTest`'s lost version | The old one was wrong, since a swap that never landed leaves the same store. The new ones require that the rows return, or that the head is not served. |
| `SharedRulesTest`'s restore | The old one asked for a rule that the store no longer has. The new one requires that the token is refused. |
| `ErasureTest`'s corrupt list | Stricter: the erasure must end unaided, within 6 grace periods and not 20 |
| `WideRequestsTest`'s lookups | Stricter: at most 256 at once and not 1,023, for seven calls. Its gets take 250 ms, where they used to hang. |
| `ConnectionTest`, `ProduceTest`'s new leaders, `ErasedInputsTest`, `test_erase` | Stricter: the old fault and more |
| `ImportsTest`, `test_import_pages`, `DirectRowsTest` | They expect the new answers as exactly as the old |
| Three tests of writes without rows | They became expected failures when their fix was taken out, and have known issues. `BackpressureTest`'s longer poll makes its failure certain. |
| `KnownMissesTest`, `DropStoriesTest` | The same faults, moved into helpers |
| `CommittedOffsetsTest`'s two jumps | The same demand, but the simulated node is told that its clock was set. It does not show that a real node notices. |
| `EngineOverwritesTest`'s older Spark | The same demand, but only of a commit that states `engine-version` |

### Races in new tests

These were found by reading. None was seen to fail.

- `ProduceTest`'s renumbering client resent each batch with retries. If those swallowed the one refusal that it waited for, it never ended. It now sends each batch once.
- In its test of new leaders, a retry after a timeout tells the node that earlier answers were heard, which changes the right answer. Such a run now starts again.
- `LostRunTest` gives its client 5 s, so a last try that timed out hid the error under test. It then plans again.
- Two tests of restores killed a node just before they emptied the store, so a late put could land in the backup. They now stop it. One also waits until its producer has seen the doubling.

`WideRequestsTest`'s expected failure counts allocated bytes. It saw 7,167 for each partition against a limit of 1,500, so chance is unlikely to make it pass.

### A damaged run of digests

The reproduction in which such a run was declared repaired had given no verdict, because it unpacks a record that now has more fields. With that line adapted, the promise held in one run: the retry and a new write got 503, the pack stayed in the status, and nothing was called right again. Without the flipped bit, the retry was a duplicate.
