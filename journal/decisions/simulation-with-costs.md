# A simulation in which things cost something

## The problem

At 1.5 GB/s on 70 two-core machines, 78bd65b kept neither time limit: writes waited 90 s, and rows took 28 s to be visible. 100,000 seeds had passed, since CPU and bytes were free in them.
Real runs of that size need 178 machines and are noisy, and three passes of tuning had been judged on single ones.

The test for the model was that the released code must fail in it as it did on real machines. The branch `costs-before` is that code with the model, and a copy of that release's client.

## How to carry 1.5 GB/s on one thread

| Option | Verdict |
|---|---|
| Real bytes | Not built. Each is copied four times and kept, so three minutes would be 270 GB. |
| Small rows that declare a size | Not built. The log, the flush and every budget count real bytes, and would all need a second size. |
| Rewrite the nodes' constants as classes load | Not built. The compiler inlines and folds them, and nobody could see what had been changed. |
| A sample: one client and one write in K, at their true sizes and rates | Chosen |

A sample leaves each client's behaviour, each write's size and the number of commits and requests as they are. Only limits on a total of rows must shrink, and those divide by `Loop.scale()`.
The price is lumps. At K = 100, a node has six clients, and one frame is 12 ms of the kernel's time. Writes therefore come at more even gaps than a robot's do.

A task takes effect at once and leaves its thread a debt. Every millisecond, the cores are shared by weight among the threads in debt.

## Prices

| Price | From |
|---|---|
| 39 µs a write, to read, check, log and answer it | The profile of `fleet` in [hot-path.md](hot-path.md): 13 µs on the loop, and 13 to 15 for a `send` |
| 4.1 CPU-s a GB, to check, copy, encode and send it twice | The same |
| 5 more for each GB received over a network, and 2.4 for each sent | Two-core machines, where 80 MB/s took 1.0 to 1.3 cores |
| 40 CPU-s of compiling | The same machines: 35 to 50 |
| 45 µs for each message on a network | Fitted, so that a node is full at about 60 MB/s of frames. Real heirs reached 65 and 69. |
| 250 µs a request; 1 ms a file or a step of a commit | Fitted, so that `starved` is nearly full before its fault |
| Up to a quarter of packets lost on a full link | Fitted; see below |
| An ask, a call, a connection, a merged byte; a cold process three times dearer | Guesses |

## What it took to make the release fail

Each row adds to the one before. All are `peak` with seed 0, but where two figures give seeds 0 and 1.

| The model | Median node | Longest wait | Longest to be visible | Lost swaps | Healthy nodes deposed |
|---|---|---|---|---|---|
| Bytes and writes, paid by the node's threads | 32% | 6.8 s | 5.3 s | 0 | 0 |
| Packets too, paid by the kernel, with connections taking turns | Not kept | 39 s, 35 s | About 5.5 s | 4, 2 | Not kept |
| Compaction, and queueing for small messages | 54%, 57% | 85 s, 90 s | 6.5 s, 12.7 s | 24, 0 | 0 |
| A full link drops a quarter of its packets | 61% | 90 s | 52 s | 2,206 | 40 |
| In place of that, it drops more as more waits: **kept** | 61% | 90 s | 24.6 s | 1,294 | 29 |
| **Real machines** | 62% | 90 s | 28 s | 15,085 | 9 |

The long waits follow from the prices alone. The late commits and the deposed nodes come only when a full machine's small messages are late by seconds. We did not measure loss on the real
machines: their logs had thousands of reset connections, and nodes that could not read keys which others could. So the storm is reproduced by a mechanism that is plausible and fitted. Another cause could give the same figures.

Two wrong turns. With one queue for all of a link's bytes, a peer's light connection waited behind the clients' backlog, and one table stood still for a minute in the warm-up. And with every node cold at the
start, the cluster collapsed before any fault, which the real one did not.

## The release, simulated and real

One run each.

| Scenario | Simulated | Real |
|---|---|---|
| `peak` | As above. The worst 10 s of the script took 1,117 MB/s, and 2.7 million writes were given up. It never recovered. | 860 MB/s; 147,262 writes shed or given up |
| `starved` | Visible after 14.4 s; 502 lost swaps | 13.6 s; 1,193 |
| `stutter` | Visible after 30.8 s | 24 to 27 s, which was the whole test |
| `store-cut` | The store's process ran out of files. Visible after 24 s; waits of 90 s. | It ran out, and so did the generator. Nothing was acknowledged again. |
| `three-pauses` | Waits of 6.8 s. **Not reproduced.** | 16 s |
| `data-puts` | Visible after 10.5 s | Not run |
| `overload` | Goodput fell from 260 to 168 MB/s, 55% of the bytes came twice, and quiet tables' p99 was 23 s | Not run |
| `hot-bucket`, `heirs-fail`, `small-peak` | Within their limits | A run like `small-peak` had waits of 23 s, at an earlier commit |

The simulated `peak` counts on through three minutes of backlog, and its clients shed nothing, so its totals cannot be set beside the real ones. The 1,008 nodes that never formed a cluster were not tried.

## What it does not show

Clients' CPU is free, no heap is collected, and no import runs. The stream threads and the forwarding link are models, which can drift from the server. Judge a design by the difference that it makes here, and then on machines.
