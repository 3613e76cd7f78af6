# Where the time of `fleet-night` goes in 0.7.0

**The medians fell by a quarter. The 15 s broke again, by 30.5 s, and in three tables where [0.6.0's run](where-the-time-went-in-0.6.md) had one.** All 329 million rows were right, and each was visible within 7.7 s.

This is one run of fac64dde with timing logs, on 70 nodes of 2 vCPUs that were not picked, and a store as slow as S3. One node is paused at 20 s, one is killed at 75 s, and seven at 110 s. It had no control on its machines. The store had the 56 least crowded of the others. The clients had the rest, and some of those lost a third to a half of their time, which is part of their waits and of the imports'.

Stages are means in ms, over the sampled writes from p45 to p55 and over those beyond p99. 0.6.0's stages were from one cell, and these are from all.

| | Limit | 0.6.0 | 0.7.0 | Why the last were last |
|---|---|---|---|---|
| **The job** | | | | |
| MB/s taken, of 1,500 | 4,300 | 1,488 | 1,511 | It includes a backlog from the warm-up |
| Cores of the nodes' machines | 44 | 67 | 77 | |
| **Phases:** half, 90%, last | | | | |
| Nodes are ready | 3 s | 5.1, 5.8, 6.6 | 5.9, 7.4, 8.5 | Not traced |
| The first import's parts | 5 s | 17, 23, 30 | 19, 27, 45 | Probably the starved clients |
| Buckets taken over, from the pause | 1.5 s | 2.6, 2.6, 2.6 | 2.7, 2.7, 3.2 | Deciding open bundles |
| From the seven kills | 1.1 s | 1.4, 2.3, 2.4 | 1.7, 2.2, 2.5 | The same |
| A planned handover | 0.4 s | 1.0, 1.2, 2.0 | 0.7, 1.6, 3.2 | A backlog's bundles |
| **Requests:** median, p99 | | | | |
| A gateway's ack | 0.25, 0.45 s | 0.92, 4.9 | 0.71, **10.4** | Owners with no idle CPU |
| A robot's | 0.16, 0.25 s | 0.61, 2.7 | 0.46, 3.2 | Those owners' bundles |
| From ack to visible | 1.5, 2.5 s | 2.4, 5.5 | 2.6, 5.7 | |
| **A write of many owners:** typical; slowest 1% | 250 | 1,251; 8,242 | **802; 13,655** | |
| At the client, and lingering | 0 | 2; 12 | 53; 121 | |
| Waiting for credit | 0 | 177; 1,684 | 13; 4,663 | A backed-up coordinator |
| Sent again | 0 | 0; 1,399 | 0; 798 | |
| To the coordinator and back | 2 | 61; 274 | 43; 268 | |
| Gathering | 0 | 204; 284 | 103; 486 | Busy coordinators pass over beats |
| Behind an earlier proposal | 0 | 12; 865 | 13; 1,559 | A full owner answers late |
| Proposing | 2 | 60; 465 | 48; 751 | The same |
| Room at owners | 0 | 2; 848 | 0; 1,988 | The same |
| Moves | 0 | 4; 591 | 2; 172 | |
| A silent or dead owner | 0 | 1; 469 | 0; 547 | |
| Rows to the last owner and back | 2 | 67; 204 | 43; 321 | |
| Its open segment, until the put | 30 | 144; 210 | 53; 329 | |
| Its put, and earlier ones | 220 | 437; 601 | 364; 697 | The largest segments |
| Earlier bundles | 0 | 80; 336 | 65; 373 | |
| **A robot's write** | 160 | 701; 3,568 | **449; 4,365** | |
| At the client, mostly lingering | 0 | 114; 501 | 9; 638 | |
| Credit, admission, and sent again | 0 | 0; 1,637 | 1; 1,523 | A full owner |
| To the owner and back | 2 | 47; 575 | 35; 385 | |
| Open segment | 30 | 66; 158 | 72; 112 | |
| Put | 130 | 280; 533 | 258; 572 | |
| Earlier bundles | 0 | 194; 163 | 74; 1,136 | The cell's slowest owner |
| **The nodes' machines** | | | | |
| Computing | | 17% | 21% | |
| In the kernel | | 31% | 34% | The network is a tunnel on the same cores |
| Withheld by the host | | 9% | 8% | Up to 55% of one machine in 10 s |
| Waiting | | 43% | 37% | For the store, and for each cell's fullest owner |

The logs put 763 segments a second, or 11 for each node.

## The tail

The longest wait after the seven kills was 8.8 s, where 0.6.0's was 31 s. But **the 15 s broke before any fault,** from the last 10 s of the warm-up, in `frames_2` and `events_0`. `frames_0` followed around the pause, until 54 s.

In each of the first spans of 10 s, two to five machines were under 8% idle, mostly with a fifth of their time withheld. The worst, node-0031, took only 10 MB/s. It was 0 to 7% idle in five of the ten spans from -20 to 80 s, and gave way as slow only at 77 s. Others were being given buckets meanwhile, and there were 883 moves where 0.6.0 had 614. I did not trace why relief failed it.

**This may be a regression, and one run cannot tell.** The machines were 6 points less idle than under 0.6.0, on like hosts. The suspects:

1. **Beats cost messages.** A coordinator with many small writes now makes up to eight bundles a second, where it made 2.5. It passes over beats when it is short of CPU itself, but not when one of its owners is. In the cell's runs, which have no small rows, the protocol threads took no more than 0.6.0's.
2. **Relief moves more,** and no late node is found while over a third of its cell is behind.

The next run should take turns with 0.6.0, and with owners that can slow the beat.

## The simulation

At 9886325e, which has all of this work, the 10,000 new seeds from 13,000,000 passed.
