# Open bugs, and the tests that show them

Each test here is expected to fail, so CI turns red when its bug is fixed. Bugs that have a file of their own name their tests there.
Writing these changed no product code, and no fix was tried for the purpose. "Reading" means that the bug was first found in the code, and that its test is the first run to show it.

## The 10 s and the 15 s

See [failures in turn](failures-in-turn.md), [a stall of the store](store-stalls.md) and [a store that refuses most requests](store-loses-requests.md).

## Known issues that got their tests last

Each control is the same test without its trigger, and passed.

| Bug | What the test sees | Control | Test |
|---|---|---|---|
| A head loses streamed rows whose committer died | A new node serves it | The mark has landed | `MarkStoriesTest` |
| A rollback to a thinned time | Version 13 for 15 | No thinning | `TimeTravelTest` |
| A dictionary of UUIDs | Spark finds 0 of 100 rows | No dictionary | `test_statistics.py` |
| An old worker writes its file again | Another row | No second put | `EarlierWritersTest` |
| A woken node of 0.1.0 | A third table | No put of a head | `EarlierWritersTest` |
| An old journal is cut between two entries | It opens | A cut within an entry | `JournalDamageTest` |
| A very large call beside a stuck one | It waits | Half the size | `JsonRoomTest` |
| A call outlasts a drain | No answer | It ends after 3 s | `DrainTest` |
| One store process is far too slow | A write waits 56 s, as long as the fault | Holds of 50 ms | `SlowMachinesStoriesTest` |
| All nodes wait for cores in spells (K74) | Two of eight give way as stuttering | No spells | `SlowMachinesStoriesTest` |
| A small `store-cut` | Rows take 11 to 14 s, and writes 20 to 90 s | No cut, within the test | `FullCpusTest` |
| A split of starved nodes | Rows take up to 14 s, in three seeds of eight | No cut, within the test | `FullCpusTest` |
| A purge in a cut | 503 for 45 s from one node | No cut | `DropStoriesTest` |
| A share from before a doubling, as the Java client of 0.1.0 sends | `stale_table` | No doubling | `ChangedTableTest` |
| A true repeat under an ID of 0.1.0, whose rows are gone | `conflict` | No retention | `FirstReleaseIdsTest` |
| An old Java client's share after a restore | It is acknowledged | With a checksum | `RestoredTableTest` |
| [Changes in a row](changes-in-a-row.md) | A Python write waits for all seven | Two changes | `test_changes_in_a_row.py` |

- The woken node is played by the puts that it would make. The file with a dictionary is a worker's, like those of earlier releases.
- A third of `store-cut` (6 nodes, 1,000 tables) had kept its limits. What breaks them is how full the heirs are, so the small one has nodes that are 80% busy before the cut.
- In the split only calls are cut, as the simulation with costs cannot cut forwarded shares. It is a model of what 0.2.0 met, whose cause was never found. One seed of eight misses with no cut, as that run did.
- A purge that is retried on any node gets through a cut, in up to 42 s over 72 runs, since each node closes its own buckets. Our first test did that, and passed.
- For K74 we first held every node up evenly, for up to 600 ms at a time, and none gave way. It takes spells, so that the witnesses are in a lull. To its timers such a node is a stutterer, which must give way, so a fix needs other evidence.

## Without a test

- **1.5 GB/s on 70 machines, or on one that it fills.** It takes the machines. Its model, `peak`, runs for minutes, and is judged by a limit of 6 s.
- **Stock writers that leave each node after 2.5 s.** The misses came in two of five long audits of 0.2.0, by the timing of real processes, and a marked test must fail every time. The simulation with costs has no such writers.
- **1,000 nodes beside a stalled store process, and two seeds with a clock's jump.** The first takes the machines, and `TimeLimitStoriesTest` shows a stall's cost on three. The seeds replay only on their commit, and [600 such stories](../runs/known-faults-tried.md) kept their limits.
- **An old Java client's write is refused in part.** The test of its versions shows the same cause.
- **Rows of very wide tables that took 19 s on crowded cores.** It depends on the speed of real cores, and the simulation with costs has only one narrow schema. No test was tried.
