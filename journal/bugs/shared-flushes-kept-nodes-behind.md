# A node that fell behind stayed behind, because others wrote its flushes

## How we knew

In the simulated `grow-and-shrink`, twelve of 24 nodes stop, and the rest are 70% full. Writes waited over 15 s in 7 seeds of 16, on nodes with CPU to spare. We had [suspected](../decisions/planner-under-pressure.md#shrinking-misses-the-15-s) that the window shut and opened in turn, as reading crowded out flushes.

## The cause

We printed one such node's accounts every 240 ms. This is seed 0, with sizes in MB.

| Second | Owed | Paid in the last 3 s | Delay of its flushes | Its own CPU | Senders waiting |
|---|---|---|---|---|---|
| 73.4 | 233 | 232 | 1.3 s | 58% | 0 |
| 75.1 | 214 | 160 | 2.5 s | 73% | 28 |
| 77.0 | 114 | 226 | 2.7 s | 24% | 28 |
| 80.4 | 86 | 135 | 2.5 s | 7% | 51 |

The window was shut because flushes were late, and they stayed late on a node that was idle. So nothing was crowding them out: it was not writing them.
A node that was *short of room* had its cell's other nodes [write its flushes from the log](../decisions/placement-by-room.md#two-ways-for-a-bucket-that-its-owner-cannot-carry). That made a loop:

1. Such a flush adds a call and a read of the log, on a node that is nearly as full. It took 2 to 4 s, and the window shuts at 2.5.
2. A node that holds senders back counts as short of room, whatever its CPU. So it went on giving its flushes away.
3. Reading the rows costs the other node about as much as they first cost their owner. That node was then short of room too.

## The fix

Shared flushes are deleted, for rescues too. Figures are the longest wait for an acknowledgement, in the simulation.

| Scenario | Before | After |
|---|---|---|
| `grow-and-shrink`, seeds 0 to 15 | 1.8 to 35.5 s, and 11 over 3 s | 1.1 to 2.1 s |
| `sudden-load`, seed 1 | 46.6 s | 35.5 s |
| `small-peak` on a store as slow as S3 | 4.5 s, and 5.5 s to be visible | 4.3 s, and 5.6 s |
| `hot-bucket` | 162 MB/s, 11.5 s | **149 MB/s, 20.0 s** |

The last row is what they were for: one bucket that is offered twice what its owner can take, beside idle nodes. [Doubling its table's buckets](../decisions/doubling.md) is the cure for that.

We did not try to keep them for that case alone. It would need a test of who has room that is right under stress, and the plan's weights are ten seconds old.
