# A log for each node, or for each bucket

## The problem

A write is acknowledged when its segment is on the store. With a log for each bucket, a seal stops one bucket, and an acknowledgement waits only for that bucket's
earlier segments. With a log for each node, a seal takes all its buckets at once, and every write waits for the slowest of the node's puts in flight. But the store charges for each put.

## What we built

Commit `68e632c` gives each bucket a `LogWriter` of its own, with the same segments, the same 60 ms and the same rule of the unbroken prefix. It has appends, acknowledgements, flushes,
checkpoints of write IDs and trimming. **It has no takeover:** no heir seals or reads those logs, so a crash would lose acknowledged rows. It also lacks the backpressure that watches a
node's one log, and its reading threads cannot time their naps to one segment clock. So this compares steady running alone, and says nothing of which side recovers sooner.

## Numbers

`bin/firth bench workloads/trade-offs/many-buckets.json --warm-up 20`: 2,800 writes/s and 10.4 MB/s into 208 buckets of 22 tables, on two nodes and a 50-200 ms store. The two sides ran alternately,
on four cores of a busy machine. The log for each node is `f6f1aba`. Every promise held in all six runs.

| | A log for each node | A log for each bucket |
|---|---|---|
| Puts/s, flushes and commits included | 114, 114, 114 | 1,884, 1,876, 1,882 |
| A month of those, at $13 for a put a second | $1,500 | $24,500 |
| Node cores, without the JIT | 0.40, 0.54, 0.49 | 1.11, 1.26, 1.21 |
| Node cores, with it | 0.59, 0.90, 0.75 | 1.44, 1.55, 1.49 |
| The store's cores | 0.15, 0.20, 0.18 | 0.88, 0.95, 0.91 |
| Acknowledgement, p50 | 170, 173, 170 ms | 165, 165, 165 ms |
| Acknowledgement, p99 | 257, 293, 259 ms | 258, 259, 257 ms |
| To visible, p99 | 2.1, 2.2, 2.2 s | 2.1, 2.2, 2.1 s |

## What we chose

A log for each node. The other side makes 16 times the puts and takes two and a half times the CPU, and its median acknowledgement is 6 ms sooner. At this load a segment holds about one and a half
writes, so it is nearly a put for each write, at about 0.4 ms of a node's CPU each. Closing its segments less often would save puts, and add the same time to every acknowledgement.

Not waiting for other buckets' puts buys so little because the stand-in's latency is bounded, and a slow put is hedged. A store with a long tail would favour separate logs more. We did not measure that.
