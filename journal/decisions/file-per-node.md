# A file for each node and table, or for each bucket

## The problem

A flush can write one file with all of a node's buckets of a table, or one for each bucket. The first makes fewer and larger files. The second lets a query for one robot skip all
buckets but one, from the moment that its rows are visible.

The second side needed no change to the nodes: a table partitioned by `bucket(N, key)` gets exactly that. Commit `e6b0bd0` makes the benchmark and `measure/queries.py` create such tables.

## What writing costs

`bin/firth bench workloads/trade-offs/many-buckets.json --warm-up 20`: 10.4 MB/s into two tables of 64 buckets and twenty of 4, on two nodes and a 50-200 ms store. The two sides ran alternately,
on four cores of a busy machine. The file for each node is `f6f1aba`. Every promise held in all six runs.

| | A file for each node | A file for each bucket |
|---|---|---|
| Puts/s | 114, 114, 114 | 237, 237, 238 |
| Gets/s | 65, 76, 72 | 209, 135, 210 |
| Node cores, without the JIT | 0.40, 0.54, 0.49 | 0.84, 0.60, 0.83 |
| Node cores, with it | 0.59, 0.90, 0.75 | 1.36, 0.90, 1.33 |
| Acknowledgement, p50 | 170, 173, 170 ms | 175, 176, 173 ms |
| Acknowledgement, p99 | 257, 293, 259 ms | 266, 260, 263 ms |
| To visible, p99 | 2.1, 2.2, 2.2 s | 2.3, 2.1, 2.4 s |

The gets are compaction's, which has small files to read within the first minute.

## What reading costs

`python -m measure.queries 300`, on a tree of a few commits earlier, writes the same 600,000 rows of 2,000 robots to four tables of 64 buckets, on two nodes. That was done once. Each time is
the median of three PyIceberg scans on four cores, with the catalog load. The bytes are those of the files that a scan's plan names.

| Table | Files in all | One robot's last minute | All of one robot's rows |
|---|---|---|---|
| For each node, as flushed | 399 | 80 files, 10 MB, 5.0 s | 399 files, 52 MB, 20.5 s |
| For each bucket, as flushed | 11,097 | 18 files, 0.15 MB, 2.7 s | 92 files, 0.7 MB, 6.1 s |
| For each node, compacted | 41 | 35 files, 11 MB, 2.5 s | 41 files, 52 MB, 3.1 s |
| For each bucket, compacted | 968 | 4 files, 0.26 MB, 1.4 s | 12 files, 0.9 MB, 1.7 s |

As flushed, the small files took 66 MB against 52. Compacted, both took 52 to 53.

## What we chose

A file for each node, unless the table's owner asks for the partition. The other side doubles the puts, takes about 1.6 times the CPU, and leaves 24 times the files even after compaction, which every
query that names no robot must open. We did not time such a query on those tables.

We had expected compaction's sort by key to give one robot's query most of the same benefit later. In time it does: 20.5 s became 3.1 s, against 1.7 s. In files skipped it does not, because at this size
every compacted file still holds every robot. A table that is mostly read one robot at a time is answered about twice as fast with the partition, and its plans name a sixtieth of the bytes.
