# The head names the committer

## The problem

The committer was the owner of one bucket. An owner that got no answer tried a deputy and then swapped the head itself, with a mailbox on the
store so that the winner won for all. That holds while one committer fails on an otherwise quiet cluster. With 7 of 70 small machines killed at
the fleet's load, 15,085 swaps were lost and rows took 28 s to be visible. The nodes were merely slow, each owner that gave up on a committer
became one more rival for it, and the mailbox's reads grow with the square of the owners. A committer that was stopped for 1.3 s in every 1.5 s
was the opposite case: it answered often enough, and was never replaced.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | They trade the first failure for the second. Not built. |
| A lease in its own object | A put every second or so for each table, idle or not, and a second object that can disagree with the head. Not built. |
| Each waiting owner sleeps by its rank, then swaps | If only the 50th in rank has rows, it waits for 49 that never come. Kept only for an owner that can reach nobody, and by the logarithm of its rank. |
| The head names the committer, and all send to the first candidate that answers | Chosen. It costs no request while all is well. |

Candidates are ranked by a hash of table and node. A position in the roster would have been simpler, but rosters differ just when nodes die, and one missing name shifts every position.

## Slow, or is everything slow?

No threshold can tell. So a complaint only starts a race that the committer should win: the candidate reads the head, what a commit needs, and the head again,
which is more trips than a commit takes. If the head has moved, it sends the complainers back. With the store eight times slower, 16 owners
complained and no role changed hands (`SuccessionTest`).

## Numbers

All are from the simulation, with one seed.

| | Lost swaps | Slowest row |
|---|---|---|
| 7 of 70 nodes killed, 12 tables of 64 buckets, no costs | 0 of 397 | 3.4 s |
| `starved`, two of 16 full nodes killed | 4 of 10,454; the earlier design lost 502 | 9.8 s, on a node that had just restarted |
| `stutter` | 4 of 440 | 5.7 s |
| 64 owners, and every link between them cut | 0 | under 7 s from the offer |

The scenarios count at the store, so their figures include a node's second copy of its own swap. `overload` lost 17 of 1,128 so, with only two complaints in the run; the one that we traced followed the same node's winning put.

## What went wrong

- The first version deposed 3 committers when the store became slow. A swap had ended while the complainer read the head, and it complained with the new head, about a swap that had only just begun. A head that has moved now ends the complaint.
- We first told a cut link from a death by whether the head moved. Once versions waited for every bucket, the head stood still for the very owner that was cut off, and with all links cut the role changed hands 7 times in 10 ticks. Now the node's own proof of life decides.
- A committer first resigned whenever its queues were long, to any node whose queues were not. In an overload that passed the role round. It now goes by CPU averaged over 12 s, and only from over 85% to under 75%.
- A node that had just started looked the roomiest and was the slowest. It is now not preferred for its first 30 s.
- A table's new sole owner first sent its flush to the last committer, which handed the role over with that swap. On a starved node those calls timed out and set off probes and letters, so a sole owner now takes the role itself.
- A small table's first flush named its sender without asking anybody. Three owners then raced for one new table, so that shortcut is gone. Only a sole owner, or the heir of a small table, skips the order.
