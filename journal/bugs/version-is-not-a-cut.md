# A version that was no cut

Found by the check of the clients' record. After a process of the store had stalled for 5 s, 11 of 77 versions held a write and lacked one that had been acknowledged before it was sent. They said `firth.cut=false`, which no engine reads.

## Cause

Once rows were 5 s old, the committer took whatever flushes it had. That traded a right answer for time.

## Fix

That path is gone, with its counter. A version waits for every bucket. Two rescues of one table wait at the committer until both are there, and make one version.
The simulation now fails on any version that is no cut.

## What the old path had been hiding

With only that change, 6 of the first 1,000 seeds failed.

| Failure | Cause | Fix |
|---|---|---|
| A rescue was given back as if it did not continue the head | Our mistake. Offers that follow a missing one are given back, and we judged that by a cached head. | The head that was just read has a say too |
| A table waited for ever | The last node was draining. The cut needed idle buckets, which were assigned to that node, and it adopts nothing. | It says where such a bucket ends, by a fresh read of its record |
| A table waited for ever | A bucket had been given to a node just as it died. Only its heirs knew that it never wrote there, and its retirement waited for another table's cut. | After 1.5 s the committer asks the heirs, which makes them assign the bucket |
| Rows were late after a storm | A node with very little memory read dead logs one slot at a time, and one table now waits for all of them | At least 16 slots are read at once |

The second has a story, `theLastNodeDrainsThoughItsCutNeedsBucketsThatNobodyHasTaken`. The last two were shown only by seeds, which change with the code.

## Tests

`VersionStoriesTest.aVersionWaitsForAStuckBucket` and `twoRescuesOfOneTableCommitTogetherThoughOneIsLate`. The first replaces a story that required the old behaviour.
In the tests of `tables`, a streaming owner used to answer that it knew nothing, so only the old path could end a run in which owners had fallen out of step. It now tells how far it has come, as a real one does.

## What it costs

A stuck bucket holds up its whole table, and after 6.5 s the table's writes. Damage that stops one bucket keeps the others' last rows out of sight until it is mended.
A well owner whose only rows have waited 8 s for another bucket gives way, as it would if the fault were its own. That adds a takeover to a table that is already late, and we have not mended it.

In the simulation with costs, one seed each, the longest time from an acknowledgement to a version was:

| Scenario | Going on after 5 s | Waiting |
|---|---|---|
| `small-peak` | 4.8 s | 4.8 s |
| `store-stall` | 6.3 s | 6.3 s |
| `heirs-fail` | 5.0 s | 5.0 s |
| `stutter` | 5.0 s | 4.9 s |
| `log-hole` | 2.8 s | 2.8 s |
| `three-pauses` | 5.6 s | 6.3 s |
| `data-puts` | 5.7 s | 6.6 s |

In `three-pauses`, the p99 of the wait for an acknowledgement rose from 3.1 to 4.8 s, as rescues wait for each other. No healthy node was deposed in any.
Seeds 0 to 2,999 kept both limits. The slowest row took 8.7 s, after a second fault, where the slowest of 1,500 seeds had taken 7.8 s before.
On four real nodes and a store of three processes, each stalled for 5 s in turn, none of 68 versions was torn.
