# Upgrades of stores that the real releases filled

The stores that the tests kept were written by each release's code inside one test process. None came from real processes under load. Do those open whole too?

**They do.** No run lost, doubled, moved or changed a row. One found [a write that was never answered](../bugs/first-release-repeat-never-answered.md), which is fixed.

## Method

`python -m audit.upgrade` builds 78bd65b, a6d0fe8 and 4b9a68b3 from the history. Each release runs three nodes, and its own stand-in store unless nodes are to be paused.
Twelve HTTP writers send one key or twelve, under numbered and free-form IDs, to three tables, one of them partitioned. Under that load the release tags, changes columns, doubles buckets (from 0.2.0), runs `firth write`, commits four imports and leaves four open.
Today's code then takes the same load, and `checks.py` looks at rows, offsets, tags, repeats, imports, compaction, followers, Kafka, erasure and collection.

The machine was overloaded throughout, so the runs say nothing about time limits. Each row is one run. Only the drain of 0.1.0 ran after the fix.

| Releases and endings | Writes | Unanswered | Of those: absent; in part | Result |
|---|---|---|---|---|
| 0.1.0, paused and woken later | | | | Held up to the followers' check, which was wrong (below) |
| 0.1.0, killed; new nodes killed during the upgrade | | | | Rows and tags held. **A reused ID got no answer.** |
| 0.1.0, drained | 2,868 | 12 | 12; 0 | Held |
| 0.2.0, drained | 2,598 | 12 | 11; 1 | Held |
| 0.2.0, killed during a doubling | 4,421 | 12 | 9; 0 | Held |
| 0.2.0, paused and woken later | 6,602 | 9 | 6; 0 | Held |
| 0.3.0, drained | 2,176 | 12 | 12; 0 | Held |
| 0.3.0, killed with a round decided but not announced | 4,282 | 12 | 8; 0 | Held |
| 0.3.0, killed during a doubling | 5,275 | 12 | 10; 0 | Held |
| 0.3.0, paused and woken later | 4,381 | 12 | 10; 0 | Held |
| All three in turn, each killed; new nodes killed during the upgrade | | | | As the first row |
| The same, with 0.1.0 and 0.2.0 killed during a takeover | 5,363 | 35 | 20; 4 | Held |

A repeat added exactly the rows that were missing. To stop 0.3.0 within a round, the store refuses the round's record, or its mark, for 2.5 s before the kill. I did not decode the logs to count the undecided parts.

## What I got wrong

- **I expected followers to reach every row of 0.1.0.** That release thinned history without synthetic snapshots, so a log starts at the first retained version after its last gap. With `firth.recent-snapshots` at 4, that was even a little after the upgrade. The earliest offset says so, and the rows are in the table. The changelog now has this limit.
- **Killing all nodes at once left no write in part,** which was the case that I most wanted from 0.1.0 and 0.2.0. Killing one first, and the rest as they take over, does.

## The samples

`tests/stores` has a store of each release, of about 300 kB, which CI puts through the same checks. 0.1.0 and 0.2.0 were killed during a takeover, and 0.3.0 with a round open.
They were made under libfaketime, with the clock two years back, so every age limit in them has long passed. A sample from 400 days ahead passed all checks up to the expiry of versions, which rightly did not come.
I chose samples over building the releases in CI, which needs the history and three more builds.

## Programs of 0.3.0

Its quick start and its pages on writing and reading ran on today's nodes, once with its own command and once with today's. Of 84 of its tests, run with its clients, eight failed:

| Tests | Cause |
|---|---|
| 4 | Its `firth write` splits writes, and is refused. The changelog has the step. |
| 1 | A second import into a table needs `append`. The changelog has the step. |
| 2 | They send part of a write and then all of it under one ID, which is now `id_reused` |
| 1 | My copy of the release was not a git repository |

## The release archive

Its Python package could not be imported: `bin/release` copied `firth/*.py`, and the package had gained a folder. The archive's test never used the package, and now installs it and writes with it.
After that fix, a wheel built from the archive wrote and followed a table on Python 3.11 with pyarrow 21, the oldest that it allows.
