# A hot bucket's heir makes way during the takeover

## The problem

The fleet's hottest bucket takes 45 MB/s, which is half of what a small machine can. When its owner fails, [the deal](dealing-without-a-survey.md) gives it to a node that is already 60% full. That node then takes less than it is offered, and every gateway of the table waits for it.

I had blamed [bundles' size, the window and the planner's restlessness](../runs/a-steady-store-on-70-machines.md) in turn. What showed the cause was a line each second from every coordinator, saying whom it waited for. In [run 13](../runs/final-runs-on-70-machines.md) nearly all named the heir, for over 40 s. It ran at 100% with eight other buckets of that table. The planner left those there for 58 s: it moves nothing in a cell that has just had a handoff, and it kept making small moves in that cell for other nodes.

## The options

| Option | Against it |
|---|---|
| The planner relieves the heir at once, by its remembered loads | The move comes after the takeover, and stops the table's gateways for another 3 s. Failover would also depend on the planner. Not built. |
| Each cell keeps a node empty for its hottest bucket | It costs a node in 13, which is cold when needed. Not built. |
| **The heir is told that the bucket is coming, and deals out as much of its own** | One more call. If that is lost, things are as before. |

The last costs writers nothing: the table's gateways are waiting for the failed node anyway. A drain gives the same notice.

## What undid it at first

In three runs the planner moved the hot bucket again, about 5 s into its backlog. In the one that I traced, the deal had sent it to an emptier node in *another* cell, and the planner fetched it home as a stray, to a node that had not made way. So:

- A hot bucket goes to a node of its own cell, or to a spare.
- A cell rests for 15 s after any handoff, where it used to only after the planner's. Strays stay where they are meanwhile.

I also had the planner relieve the node that a stray is fetched to. Its test passed without that, since the cell is evened out in the same batch, so I took it out again.

A reviewer found one more fault by reading. A node forgot a notice after 15 s, while the takeover of a damaged table is tried until it is repaired. It would have passed buckets on again and again. It now makes way once for each bucket and former owner.

## What it gained

The longest wait of the hot table's gateways after its hottest owner is paused, on 70 machines. Each figure is one run, on hosts that vary.

| | Runs | Wait |
|---|---|---|
| Before | 10, 13, 14 | 30, 71 and 13 s |
| Making way, and the bucket stayed | 16, 20 | At most 13 s, and 8 s |
| Making way, but it was moved again | 17, 18, 19 | 36, 21 and 19 s |
| With the two further rules | 21, 22, 23 | 12, 8 and 12 s |

The heir's own buckets had left 3.1 to 3.7 s after the pause, before the hot one took its first write. The two rules were not measured apart. Runs 20 to 23 also [deal out the tail](dealing-out-a-tail.md). In run 15 the table was already 25 s behind at the pause.

**Tests.** `CellsStoriesTest.theHeirOfAHotBucketPassesItsOwnOnDuringTheTakeover`, two cases of `DealTest`, and `ReliefTest.itRestsAfterATakeoverToo`.
