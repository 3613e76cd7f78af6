# Segments and bundles gather while the one before is on its way

The pace of bundles here has been replaced by [a common beat](bundles-on-a-common-beat.md). This replaces the log's pace in [the puts of a large cluster](puts-of-a-large-cluster.md), and [the budget of calls for bundles](pace-of-bundles.md).

## The problem

At one load, 64 nodes made three times the puts of 16. A log closed a segment every 60 ms, however little it held. A rule slowed that down by the cluster's size, but every vote of a bundle made its segment urgent, so with gateways the rule did nothing. A second rule limited each node to 1,000 calls a second for bundles, and a third undid the first after a handoff.

Each segment also costs a read and two calls. And one put in 1,000 is slow, so a cell that puts less often stalls less often.

## The decision

Both use the rule of Nagle's algorithm: send at once if nothing is on its way, and otherwise gather.

| | Gathers while | For at most | Unless |
|---|---|---|---|
| A segment | An earlier one is not durable | 240 ms | It has 4 MiB, or a handoff or an abort waits for it |
| A bundle | An earlier one has no outcome | 400 ms | It is full, or its oldest write has waited for a second |

A lone writer that waits for each acknowledgement is as quick as before. So is a node that takes over 70 MB/s. Nothing depends on the cluster's size.

## What each change gained

These are runs of `gateways-16` on a store as slow as S3, with one seed. Each row includes those above it.

| Build | Log puts a second | Bundles' calls a second | Cores | Robots: median, p99 | Gateways: median, p99 |
|---|---|---|---|---|---|
| Before | 233 | 15,200 | 9.4 | 0.24, 0.65 s | 0.38, 0.85 s |
| Segments gather | 75 | 15,200 | 9.1 | 0.37, 0.69 s | 0.51, 0.87 s |
| Bundles gather, with no budget of calls | 74 | 12,000 | 7.7 | 0.36, 0.70 s | 0.58, 1.00 s |
| [Hedges follow the median](../bugs/slow-puts-went-unhedged.md) | 75 | 11,700 | 7.6 | 0.36, 0.62 s | 0.59, 0.91 s |
| As committed | 75 | 11,900 | 7.8 | 0.36, 0.51 s | 0.58, 0.84 s |

**The price is the median:** 0.12 s more for robots, and 0.2 s for gateways.

Eight real nodes of 0.35 cores took 17.5 MB/s, half of it from gateways. That is one run before and one with the first four rows, on cores that had other work too.

| | Of their CPU | Puts a second | Robots: median, p99 | Gateways: median, p99 |
|---|---|---|---|---|
| Before | 69% | 286 | 0.34, 0.95 s | 0.47, 1.34 s |
| After | 61% | 199 | 0.38, 1.02 s | 0.69, 1.44 s |

## Sixteen nodes against 64

| Each second | 16 nodes | 64 nodes |
|---|---|---|
| Segments | 75 | 308 |
| Heartbeats | 40 | 160 |
| Write IDs and holdings | 9 | 36 |
| Data files | 106 | 85 |
| Metadata, heads and marks | 30 | 29 |
| **All puts** | **260** | **618** |
| Calls | 12,800 | 11,000 |
| Cores | 7.8 | 7.4 |

With cells alone, 64 nodes made 1,260 puts and used 12.6 cores. The goal for CPU is met. **That for puts is missed:** the ratio is 2.4, where 2 was wanted.

An owner still makes about eight puts a second whatever its load, and new tables start on all 64 nodes. We could have reached the ratio by letting the busier 16 close segments sooner, which would only have made them dearer. The real remedy is fewer owners, which the planner brings about after five minutes. We did not run that long.

## What went wrong

- At first nothing made a segment urgent. A doubling after a takeover makes many trips to the log in a row, and one seed of 60 then kept a write waiting for 15.2 s. With urgent handoffs and no gathering for overdue writes, the longest of the 60 is 12.4 s, against 12.0 s before. The draws had shifted too.
- Each write drew its own pause before it was proposed again. That cut a stream's backlog in two, and the second half then gathered for 400 ms. A pass over the queue now draws one pause.

## Revised: the log gathers only where it saves much

A slower acknowledgement by default is no fair price, and release 0.5.0 closed a segment every 60 ms on up to 31 nodes. So we measured the two halves apart, on `gateways-16` with one seed.

| Segments gather for | Bundles | Robots' median | Gateways' median | Puts a second | Cores |
|---|---|---|---|---|---|
| 240 ms | 400 ms | 0.35 s | 0.57 s | 259 | 7.7 |
| **Not at all** | **400 ms** | **0.23 s** | **0.37 s** | 418 | 8.9 |
| Not at all | 180 ms | 0.23 s | 0.32 s | 419 | 10.4 |
| Not at all | 100 ms | 0.24 s | 0.30 s | 421 | 11.3 |

The whole price was the log's. The second row is as quick as the build before any gathering, so bundles keep theirs.

A log now gathers for 60 ms for every 16 nodes, up to 240 ms, which is 0.5.0's pace. It also gathers while its node is short of CPU, as senders then do. **That is a rule by the cluster's size again.** We found no other that fits: a node of 64 at a light load sees just what a node of three does. Never gathering would make 70 nodes put about three times as many segments.

64 nodes make 618 puts and use 7.3 cores, as before, with medians of 0.33 and 0.56 s. That is 1.5 times the puts of 16 nodes, and 0.8 times their CPU. **The ratio is met because the 16 became dearer,** and not because the 64 became cheaper.

`fleet` on six nodes never gathers, as each segment is full in 33 ms. Its 90 more puts a second than 0.5.0's match its [segments of 8 MiB](bounded-segments.md), which make 180 puts where 16 MiB made about 100.
