# Versions that are cuts in time

## The problem

A version held whichever flushes had arrived. Of 764,513 writes in a run without faults, 89,106 became visible before another that had been acknowledged before they were sent.
Each node also chose its own pace, 1.5, 1.8 or 3.6 s, so a table's owners did not even flush together.

## Which time a share has

A version at T must hold what was acknowledged before T, and nothing sent after it. Any time between a share's sending and its acknowledgement will do, and
two nodes need not use the same one.

| Time | Verdict |
|---|---|
| When its part of a segment was opened, which the log had | Wrong: later shares of that part were sent after it. The log now has the time at which the segment closed, in the same field. Rescues use that. |
| When the segment closed, for the owner too | Right, but each flush would wait for the puts in flight at the tick |
| When it became durable | Chosen for the owner, which can then cut at once |

So the only error is that of the owners' clocks.

## Idle buckets

| Option | Verdict |
|---|---|
| Every owner reports on every tick | An idle table would cost calls for ever |
| Assume that a silent owner is idle | Wrong just when an owner is slow |
| The committer asks, while some bucket has rows | Chosen. It knows the owners from their flushes, and reads a record only when an owner fails to speak for its bucket. |

An owner that has been fenced may not know it, and would call a bucket idle that is taking writes elsewhere. A flush needs no guard, since it no longer continues the head.
An answer without rows counts only up to the owner's last heartbeat. That needs no request, and costs a table with idle owners about a quarter of a second.
Without the guard, seed 312 of the simulation made a false cut.

## Moves and rescues

Their writers wait until the rows are committed, and the next tick may be 1.8 s away. The committer therefore asks for one more cut, 100 ms ahead.
A cut at the time of the move itself would be in the past, where a hot bucket's early flush usually lies across it. The extra cut costs every owner
of the table a flush, so there is at most one in a tick.

## What it costs

The simulation without costs, a store of 50 to 200 ms, one seed, 36 s. Both sides have the committer in the head. The time to visible is given as p50 / p99 / slowest.

| | Before | Cuts | Data files | All requests |
|---|---|---|---|---|
| One owner | 1.08 / 1.92 / 1.98 s | 1.26 / 2.20 / 2.32 s | 25 to 21 | 1,086 to 1,075 |
| 64 busy buckets on 16 nodes | 1.14 / 1.92 / 2.02 s | 1.30 / 2.22 / 2.34 s | 386 to 322 | 12,116 to 12,289 |
| The same, with 63 of them idle | 1.34 / 2.18 / 2.20 s | 1.56 / 2.64 / 2.66 s | 24 to 20 | 3,319 to 3,136 |
| 64 busy, and an owner is killed | 1.18 / 2.14 / 2.90 s | 1.30 / 2.24 / 2.40 s | 372 to 311 | 12,506 to 12,469 |
| 64 busy, and an owner is paused | 1.18 / 1.98 / 3.80 s | 1.36 / 3.92 / 4.28 s | 372 to 311 | 12,346 to 12,442 |
| 12 such tables on 70 nodes, 7 killed | 1.34 / 2.38 / 2.96 s | 1.68 / 2.72 / 3.40 s | 11,366 to 10,456 | 69,023 to 66,350 |
| 160 quiet tables on 4 nodes | 2.12 / 3.96 / 4.88 s | 2.12 / 3.96 / 4.30 s | 1,866 to 1,915 | 2,009 to 2,022 swaps |

No version in these runs said `firth.cut=false`. In the first two rows the whole difference is the tick: 1.5 s is gone, since owners can agree only on paces that divide each other.
A paused owner now delays its whole table until the takeover, which shows in the p99. A drain's slowest write waited 2.6 s against 2.1 s, as the mean of seven seeds, for the second flush that the extra cut needs.
Other changes were made between the two sets of runs, so a few percent in the requests means nothing.

## What went wrong

- One offer at a time was no longer enough. A rescue needs a tick that passed while the owners' earlier flushes were waiting for it, so several offers are now out at once.
- We let only a sole owner skip every other tick. A new table's owner is not sole until its other buckets have been given out, so every table paid for an extra version. Any small table may now skip, and the committer's question brings the owner back to the tick.
- A clock that is a day ahead would have left a time in the head that no later cut could pass. Times that are far in the future are now ignored.
- A question from the committer moved the owner's timer to the time asked for, which was a day away on a clock that had just been set back. The node's rule of giving way after 8 s without a commit hid that from the seeds. A cut is now only ever brought forward.
- One seed in about 28,000 took over 10 s. An owner's clock was 36 minutes ahead, so its rows looked new to the committer, which held them for the longest time. It was paused, and its successor held them again.
  An offer now carries its sender's time, by which the rows' age is right. That seed went to 5.7 s. Our first story for it paused a committer, and passed without the fix too; the one that we kept delays the flush.
