# The fault tests that had been eased, put back or reviewed

Each change was read against the test's earlier form, by someone who had not made it.

## Put back

| Test | What had been eased | Now |
|---|---|---|
| The rolling upgrade | A store of 20 to 80 ms, no Flight, and the old node's waking excused | Flight writes, and the waking is no excuse. It runs on 50 to 200 ms too. In the first such run, the longest wait outside the kill and the pause was 4.3 s, of the 5 s allowed. 0.6.0 had taken 6.6 s, but it rolled from level 6, whose drains wait for a commit. The margin is thin, so on that store a miss of the 5 s alone is reported as an expected failure. Every promise must hold. |
| The audit's erasures | An erased robot's rows could leave at any time | A row that leaves before its erasure was asked for is a violation. One is planted to show it. |
| The audit's faults of whole cells | Always last, when they hit idle nodes | Anywhere in half of the seeds |
| The audit's drops without a purge | The erasure was cancelled first, so the two never met | The drop is tried first. It may be refused only if the erasure has not ended. |
| `slow-process`, `starved-process` | 30 s of trouble, and no floor on throughput | 60 s, and 80% |
| `next-fleet`, `next-fifth`, `thousand`, and the scenarios of 3,000 tables | A quarter more nodes, a fifth of the load, a quarter of the clients, and shorter runs | As first written |
| Readers in runs with costs | They waited for versions | They poll, as stock engines do. `CostsTest` passes. |
| A stuck committer is replaced in 4 s | 5.5 s | The 4 s are a test again, which is expected to fail. They are no promise. |
| A stream from a time in thinned history | Deleted without a fix | Back, and expected to fail |

CI runs none of the long scenarios, and they have not been run in their restored form. `next-fifth` and the two of a slow process missed their limits even when eased.

## As strict as before

- **`test_history`'s bound of 70 versions.** It only ends a set-up that never gets a joined compaction. No assertion on the history depends on it.
- **PyIceberg's stale append.** It must now succeed at its first try, which is stricter. The hold for a retry, which it no longer meets, is tested with Iceberg's Java library at 36 points of a tick in `OutsideCommitTest`, and under a fault in `CutStoriesTest`.
- **Slow manifests.** The story that excuses each node's first trial has a strict twin, which excuses nothing and is expected to fail.
- **Patient nodes.** Only tests that pause and cut no node use them, and those assert the same as before. What they have lost is chance takeovers on a busy machine, which no test relied on or could repeat. One test of spools paused its nodes and was not marked, and now has real timing again.
- **`short-chain`** was added beside `chain`, which is unchanged.
- **The other changes with three committers** were [reviewed](review-of-changed-fault-tests.md), and we agree with that reading.

## Still easier

- **The benchmark's readers wait for versions.** Making them poll would give two releases different loads in a comparison, since each runs its own benchmark. It should change once, between two releases' figures.
- **Repeats of writes from 0.4.0 and earlier** are refused, and their tests require that. The code that compared them is gone.

## A known miss that no longer shows

When half of the nodes stopped at once, a write had waited 4 s in one seed of 16, and `ResizingTest` expected that to fail. Its 19 seeds now pass, and so did 53 more. The longest wait in all 72 was 2.5 s. We did not trace which change did it. The test keeps its seeds and its limit of 3 s, and must now pass.

## A second review

Someone who had made neither the changes nor the repairs above read each against its history.

| Test | Verdict |
|---|---|
| The rolling upgrade on 20 to 80 ms | Stricter than it ever was: it has Flight, and no excuse for the waking. |
| The same on 50 to 200 ms | **Its expected failure could hide three others,** if a wait of over 5 s came in the same run: an audit that crashed halfway, which also exits with 1; a step that was never reached, such as the finish; and a Kafka record's wait of any length, since only the other writes were held to 15 s. Each now fails the test. A wait of 5 to 15 s still does not, so on this store the test guards the promise, and not the manual's figures. |
| `next-fleet`, `next-fifth` | **Not as first written.** The 5 s had been put back after the committer's kill, but were taken from after the pause. Now as first written. |
| `thousand`, the 3,000 tables, `slow-process`, `starved-process`, polling readers | As first written. The large scenarios' finer sampling stays, which eases nothing. |
| The audit's erasures | Nearly as strict as no exemption. A row that leaves after the last load before its erasure's request passes, as the record cannot tell that from the erasure. |
| Whole cells, and drops without a purge | As described. The refusal of a drop is allowed, not required. |
| The committer's 4 s, the stream from a time, the slow manifests | The strict forms are there, and are expected to fail. |
| `test_history`, the stale append, patient nodes | We agree with the above. |
| Kafka's two doublings, which the list above leaves out | The paused parent lives on as an expected failure in `ParentsTest`. The key that moves late has no test: such a doubling is now refused without consent, and that is tested. |
| Torn lines, also left out | Still easier, on purpose. A tear that leaves a valid file cannot be told from data. |
| `InterleavedPartitionsTest` | **It had been eased** when it came to share `SmallHeap`: smaller objects, an old generation of 89 MiB for 67, and 480 MiB of direct memory for 100. It has its own flags again, and passes. |
| The posted write beside a backlog, now a story for one pinned seed | Sound. It has the same 15 s and buffers, needs no storm, and counts a miss only if later writes have passed it. It no longer runs a seed's other checks, which the other seeds do. |
| `JsonRoomTest` | The same calls and assertion, now with a heap of 480 MiB, as a node has. The case that still fails has its own test. |

Both rolling tests run today's code against itself without its highest level, so neither can show what 0.6.0 really does. [Runs with the real release](upgrade-from-0.6.0.md) were made by hand.
