# The slowest write after one failure, at a cell's peak

**The aim of 5 s is only just met after a kill, and missed after a pause,** where the slowest write takes 5.1 to 5.5 s in the simulation. It took 6.3 to 8.1 s.

## The problem

On 16 real machines at 430 MB/s, half through gateways, one pause or kill cost the slowest write 5 to 12 s. The takeover was only 1.4 to 2.6 s of that.
The scenarios `cell-pause` and `cell-kill` have that load, a store as slow as S3, and machines that lose up to 30% of their time. I printed each event in the lives of their slowest writes.

| After the pause | Seconds | |
|---|---|---|
| The oldest unanswered write was made | -0.9 | It was in a bundle that aborts |
| The record is frozen | 1.6 | |
| The log is sealed | 1.8 | |
| The bundles are decided | 2.1 | The verdict takes one trip to put, and another for the heirs that lose |
| The write IDs are stored | 2.4 | |
| The records are swapped | 2.6 | |
| The buckets are adopted | 2.9 | |
| The first bundles are acknowledged | 4.0 to 4.6 | Every coordinator sends its backlog at once |

That makes about 5 s for any write that was under way. Those that took longer had one of three causes.

1. **A repeat took five to eight proposals,** each of 0.1 to 1.6 s in the backlog, and its stream waited behind it. These are writes that were logged, but whose coordinator or owner failed before the answer. An owner that found the ID first waited until its whole log was durable, backlog and all. The home did so, and then all the others. A new owner also read a block of IDs, and then a minute of details, one after the other.
2. **A node got buckets from two deals.** The dead node's buckets, and those that [make way for the hot one](making-way-for-a-hot-bucket.md), were dealt apart, and both chose the emptiest nodes. One such node had half again its load, and held up every gateway.
3. **The hot bucket's heir did not make way** if it would be under 75% full by the plan. It then ran at 100%, as it also had the backlog to take.

## What was changed

- An owner waits only if the entry that it has found is not durable (`DurableOffsets`).
- A new owner of a spread table's bucket reads the last 6 s of details at once. Nothing waits for that.
- The notice to make way says what the first deal gave to each node, and the second deal starts from that. The heir makes way from 60%.
- An heir stores the write IDs while it puts the verdict (`IdsAhead`), and reads other coordinators' outcomes while it seals. That saves 0.1 to 0.25 s.

These are the longest waits in seconds, with all four changes and with none, on 02c74f1c. The seeds were new to me, and each pair is the same run up to the fault.

| Seed | Pause: gateways | Robots | Kill: gateways | Robots |
|---|---|---|---|---|
| 4 | 6.3, now 5.5 | 4.9, now 4.4 | 4.5, now 3.9 | 4.0, now 3.4 |
| 5 | 8.1, now 5.4 | 5.7, now 4.5 | 5.4, now 4.3 | 3.7, **now 5.0** |
| 6 | 6.6, now 5.1 | 5.0, now 3.8 | 5.2, now 4.1 | 3.5, now 2.8 |

I did not trace the one that got worse. On four real nodes at 12 MB/s, the slowest write took 2.9 s after a pause and 2.0 s after a kill, and every row was right. That run shared three cores and had no old build beside it, so it shows no gain.

**The cost** is a read of recent details for each bucket of a spread table that changes hands, a few more moves beside a takeover, and a pack of IDs that is stored in vain when an heir is late.

## Step by step

A run takes 90 s of a core, so the changes were added up, and not each timed alone. The figures are the gateways' longest waits in seeds 1 to 3 of `cell-pause`. They move by a second by chance.

| Build | Seconds |
|---|---|
| Before bundles had a common beat | 7.5, 8.2, 10.0 |
| Making way from 60%, which only seed 1 meets, and bundles of 64 MB | 6.4, 7.7, 7.6 |
| No wait for the log, IDs beside the verdict, and bundles of 32 MB | 5.6, 6.8, 6.6 |
| Outcomes read ahead, and the rescue begun before the freeze | 6.1, 8.2, 11.6 |
| On the common beat, so drawn anew. No early rescue, and the joint deal. | 6.8, 7.7, 6.5 |
| A coordinator goes on as soon as it hears of an adoption | 6.5, 7.1, 6.5 |
| Details read at once. Lookups that had to wait fell from 116 to 37. | 5.2, 8.1, 7.4 |

By itself, in its story, storing the IDs beside the verdict saves a whole put. A repeat that waited for a hung log is answered while that still hangs.

## Tried and dropped

| Idea | Result |
|---|---|
| Begin the rescue once a suspect has not answered for 1.1 s | It ended 0.1 to 0.5 s sooner in two seeds. In the third, the head moved on meanwhile, so part of it was done again, 2.7 s later. |
| Bundles of 32 MB in a backlog, for the node that has two coordinators | It helped before the common beat. After it, writes made around the fault waited alike: 4.7 to 5.1 s on average, and 4.7 to 5.0 s with 16 MB. |
| Start a backlog with bundles of 6 MB, and double them | The oldest writes gained 0 to 0.6 s, and later ones mostly lost 0.1 to 0.4 s |
| Three times the window's burst, since it empties during the outage | 0.1 to 0.3 s better in two seeds, and 0.2 s worse in one |
| Grant room to writes that are older than a backed-up coordinator's | Two of three seeds did not change at all |

I had expected credit and the window to matter most. They hardly showed.

## What stands in the way

- **The sum in the first table.** Two thirds of it is the write's own age, the 1.5 s of silence and six trips. A takeover's new owner could accept at once, as that of a planned move now does, which would save 0.25 s. I did not build that.
- **One slow machine.** In the worst runs, a node that lost a quarter of its time gave most of the slow answers to proposals. Every gateway's write needs it.
- **A client that has just had a pong** leaves a paused node after 4 s, and not 2 s. That made the 7.7, 7.1 and 8.1 s of seed 2. A shorter time would bring back [the pings that kept full nodes full](../runs/next-fleet-simulated.md).
- **The rescue ends 3.3 to 3.8 s after the pause,** when the tail's oldest rows are about 6.5 s old. At that age the table takes no writes, which cost one coordinator 0.7 s. I left that guard alone.
- Once, 12 s after the pause and during a planned move, all bundles stood still for 5 s, and writes waited 12.9 s. One log was 2.5 s behind. I did not trace it further, and that run was of a build in between.
