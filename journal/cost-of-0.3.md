# What the fixes of 0.3.0 cost on the calm path

`firth bench workloads/two-tables.json`, on a 32-vCPU AMD EPYC VM that ran nothing else, with the two commits in turn. Every promise held in each run that finished.

| Commit | MB/s per core | Ack p99 | Visible p99 |
|---|---|---|---|
| a6d0fe8 (0.2.0) | 207.8, 206.9 | 0.27 s | 2.48 s, 2.43 s |
| 2c2002f | 206.6, 208.2, 201.5 | 0.27 s | 2.44 s, 2.47 s, 2.45 s |

So no cost shows there beyond the worst run's 3%. A third run of 0.2.0 was cut off during its check, by a time limit that was set too tightly.

`fleet` has not been measured: its first run, of 0.2.0, was cut off likewise, and the others then found too little disk. Nor have small writes, the Python client, or a store of several processes under load.
Imports of Parquet are [much dearer](../docs/performance.md), as their pages are now decoded.
