# Measuring the flow controller against the release

## The problem

The flow controller, cuts in time, the new failure detector, write digests and checksums had been measured only in the simulation and on a busy machine.
They were to cost at most 3% more CPU than release 78bd65b. In `fleet-kill`, no write was to wait over 3 s, and the other nodes' buckets were to keep an ack p99 under 0.6 s.

**Both aims are missed.** The runs also found a collapse that broke the 15 s, which 720272e ends.

## Method

Each run is `bin/firth bench workloads/NAME.json` with defaults, on a 32-vCPU AMD EPYC VM that ran nothing else, on a host with other tenants.
Most of its memory was touched first. There were five such VMs, A to E, and only runs on the same one compare well. Every run is below.

## CPU at a steady load

On A, the two commits took turns, and the two workloads ran side by side on 12 and 20 vCPUs. `fleet` ran on E, once each. All count, and no version was uncut.

| Workload | Commit | Node cores | Ack p50, p99 | Slowest ack | Visible p99 | Puts/s | Gets/s |
|---|---|---|---|---|---|---|---|
| `two-tables` | 78bd65b | 1.59, 1.49, 1.46 | 0.19, 0.27 s | 0.42, 0.39, 0.49 s | 2.14 s | 54 | 33 |
| | 2d66a52 | 1.62, 1.61, 1.60 | 0.19, 0.28 s | 0.34, 0.35, 0.33 s | 2.50 s | 53 | 18 |
| `small-events` | 78bd65b | 4.15, 4.04, 3.88 | 0.19, 0.29 s | 0.52, 1.2, 0.51 s | 2.47 s | 172 | 305 |
| | 2d66a52 | 4.22, 4.26, 4.21 | 0.19, 0.30 s | 1.8, 1.7, 0.62 s | 2.47 s | 174 | 176 |
| `fleet` | 78bd65b | 10.98 | 0.23, 0.51 s | 1.1 s | 3.54 s | 658 | 1,329 |
| | 720272e | 10.71 | 0.22, 0.53 s | 1.0 s | 3.48 s | 668 | 784 |

The medians are 8% and 5% dearer. The protocol thread takes 16 to 18% more, and on `two-tables` the second compiler a third more. The generator also took 5 to 6% more, so a part may be the machine's drift.
[Later runs](../decisions/calm-path.md) trace and shrink that gap. One pair of `fleet` shows no loss, and is too few to show a gain.

## Killing the hottest node

| VM | Commit | MB/s | Node cores | Slowest ack | Others' ack p99 | Slowest to be visible | Verdict |
|---|---|---|---|---|---|---|---|
| B | 78bd65b | 1,492 | 13.5 | 8.3 s | 3.8 s | 6.9 s | Counts |
| B | 4a4e1f9 | 1,066 | 12.5 | 27.8 s | 21.0 s | 6.7 s | **Broke P6** |
| B | 4a4e1f9 | 1,012 | 12.2 | 25.4 s | 19.6 s | 7.0 s | **Broke P6** |
| B | 4a4e1f9 | 1,057 | 12.5 | 26.5 s | 19.4 s | 6.1 s | **Broke P6** |
| C | ecd0591, on a host short of CPU | 949 | 12.6 | 30.7 s | 23.3 s | 7.2 s | **Broke a promise** |
| C | ecd0591, `-XX:ThreadPriorityPolicy=0` | 996 | 12.9 | 24.4 s | 19.9 s | 6.4 s | **Broke a promise** |
| D | d42cea8 | 1,139 | 12.5 | 26.5 s | 21.6 s | 6.7 s | **Broke a promise** |
| E | 720272e | 1,497 | 12.8 | 11.2 s | 3.8 s | 6.5 s | Held, but does not count: the nodes waited longer for a core than they ran |
| E | 720272e | 1,501 | 12.3 | 7.8 s | 2.9 s | 6.4 s | Counts |
| E | 720272e | 1,498 | 13.0 | 9.9 s | 3.8 s | 6.3 s | Counts |

In the broken runs, the rate stayed between 500 and 1,200 MB/s from soon after the kill until the load ended. The longest wait grew by a second each second, and 100,000 to 700,000 writes were shed or given up.

| Guess | Test | Result |
|---|---|---|
| The stream threads' lower priority starves them beside the generator | Priorities off | Wrong: it collapsed too. One pair cannot show a smaller cost. |
| Too few grants may be on the way when no CPU is idle | d42cea8 allows 0.75 s of them, not 0.1 s | Not enough: about a tenth more throughput |
| Waiting keeps itself going | 720272e and its parent | The collapse ended, and handovers fell from 104-162 a run to 25-38 |

The last had two parts. A share queued whenever the line was being served, which kept it being served: a profile of `small-events` on a busy machine had about a tenth of its Java samples in the line's maps.
And an old ask marked its bucket as crowded however briefly it stood in line, which made other senders ask. The same change serves more waiters in a turn, and lets clients send unasked for longer. These were not measured apart.

What is left is about the release's behaviour. For three seconds after the kill the whole cluster takes a third to three quarters of its load, though only a sixth of the nodes is gone.
The cause was not traced. The machine has 26 to 28 of its 32 vCPUs busy, 10 or 11 of them with the generator.

## Overload

| Load | Commit, VM | Result; every promise held |
|---|---|---|
| A fifth of `fleet` on 16 nodes of half a core each, two of them killed; two runs | 4a4e1f9, B | Visible within 5.9 and 6.0 s, acknowledged within 3.6 and 4.0 s, 617 and 560 lost conditional puts. The release once took 13.6 s to be visible, on another machine. |
| `faults/slow-link`, on 12 vCPUs beside that | 4a4e1f9, B | Visible within 6.6 s; longest refusal 2.7 s |
| `faults/overload`, the same | 4a4e1f9, B | 352 of 600 MB/s taken; visible within 3.4 s; longest refusal 2.3 s |
| `faults/overload`, alone | 720272e, E | 463 MB/s; 3.2 s; 2.0 s |

In the last run, the backlog drained at mostly under 250 MB/s once the load had ended. That was not traced either. An earlier build took 555 MB/s on another machine.
