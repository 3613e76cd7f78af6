# Tests that fail now and then

A review of the tests that use threads, sockets, processes or the wall clock, after CI had refused a commit for one of them.

**Seeds that only a faster machine ran (K86).** CI ran `SeedsTest` for 180 s, which was 2,982 to 4,061 seeds in four runs on one machine. A faster one would go on to seeds that nobody had tried.
It now runs a count: 500, and 4,500 in CI. 59 seeds gave the same fingerprints in two JVMs with other identity hashes, core counts and time zones.
The cost is that a slow machine takes longer. A change to the protocol can still move a failing seed into the range, but then it fails everywhere.

**A dropped column.** `test_dropping_a_column_refuses_only_the_dicts_that_use_it` expected its second write to fail in its future. If the first write's answer came before that call, the writer knew of the drop, and `write` itself refused.
Both are right. A pause of 0.6 s after each `write` made it fail. The test now holds the stream back until both writes are made, and asserts what it did before.

**History by the time of day.** Starting `HistoryFixture` on the hour hid no fault in the product, as far as the one failure that could be repeated shows.
With a start 5 s before a ten-minute slot ends, `anEnginesExpiryOfAllOldVersions…` finds no guard branch where it expects one. By our reading, the new slot retains a version, so that only appends are joined, and those need no guard.
Without that precondition, its checks of files and rows hold for each of 36 starts, a second apart, around the boundary. Five classes of history tests also pass when started at each of 14 hours.

## What found nothing

Each ran on four cores that other tests kept busy. So few runs rule out only races that are easy to lose.

| Tests | How |
|---|---|
| The Python writer's endings, signals, silent nodes and changed tables | Random pauses of up to 150 ms between lines of the client, 2 to 6 runs each |
| Nine classes of `server` with real nodes | 6 runs |
| `test_changing_table.py`, and the planner killed at every step (K89) | 4 runs |
| Backups, a full disk, doublings in a row | 3 runs |
| `GuardsTest.limitsAWholeBucketsWritesAndReadsApart` (K88) | 30 runs |
| `Utf8Test` (K90) | 5 runs in one JVM, which adds little to the earlier 252 million comparisons |
| The 32 classes of seeded stories, with `BalanceTest` (K87) | Seeds 101 to 103 in place of 1 to 3: all 704 cases pass |

## Checks that had been loosened

- **One owner in an epoch.** Both checkers passed over every answer that names no owner, so a node that never named itself would have escaped them.
  Such an answer may now be no duplicate. In the simulation it must also be of a past epoch, unless its bucket has been split. The benchmark cannot see epochs that gave no answer, so it lacks that rule.
- **Refused heads.** A rewrite had cut `noNodeGivesWay…` from six seeds to three, and added a second table whose commits went on. The six seeds are back, and so is the story with one table in which no head can be written. Both pass.
- **`ReportRoomTest`** followed a real change of the limit. It now also tries one column more than fits.
- **`Checks.replaced`** stays. Only stories that have planted a record call it, and the next move is held to the same rule, from the planted record.

## A later reading

**Commits after a stall.** A node that has just been stalled refuses commits with 409, and asks for them again. The Python tests' catalog did so, but the Java tests' `TestCluster` and `KafkaCluster` failed. They now send that commit again. This was found by reading, and was not seen to fail.

Two leads were neither reproduced nor changed:

- `test_garbage.py` reads every snapshot of one load while the grace period is 4 s, so a longer stall can lose it a file.
- The test of Spark's hold in `test_outside_engines.py` looks just after `DELETE`. It would fail if that statement's report of its scan could arrive after its commit.
