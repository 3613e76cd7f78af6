# What the fixes of 0.3.0 cost on the calm path

`firth bench workloads/two-tables.json`, on a 32-vCPU AMD EPYC VM that ran nothing else, with the two commits in turn. Every promise held in each run that finished.

| Commit | MB/s per core | Ack p99 | Visible p99 |
|---|---|---|---|
| a6d0fe8 (0.2.0) | 207.8, 206.9 | 0.27 s | 2.48 s, 2.43 s |
| 2c2002f | 206.6, 208.2, 201.5 | 0.27 s | 2.44 s, 2.47 s, 2.45 s |

So no cost shows there beyond the worst run's 3%. A third run of 0.2.0 was cut off during its check, by a time limit that was set too tightly.

`small-events`, 125,000 writes a second on four nodes, was timed in the same way later, with the marks, the log's guard, SHA-256 for IDs and whole writes. Every promise held in all six runs.

| Commit | Nodes' cores | Ack p50 | Visible p99 | Gets a second |
|---|---|---|---|---|
| a6d0fe8 (0.2.0) | 4.35, 4.26, 3.88 | 0.19 s | 2.45, 2.49, 2.53 s | 168, 181, 168 |
| ba704c08 | 4.47, 4.75, 4.44 | 0.21 to 0.22 s | 2.48, 2.51, 2.45 s | 342, 340, 340 |

That is 5% more CPU by the medians, 12% in the worst pair but one and 14% in the worst, and twice the reads. The cost of [writes with several keys](version-holds-part-of-a-write.md) is a matter of its own.

`fleet` has not been measured: its first run, of 0.2.0, was cut off likewise, and the others then found too little disk. Nor have the Python client, or a store of several processes under load.
Imports of Parquet are [much dearer](../docs/performance.md), as their pages are now decoded.
