# Figures of builds before 0.6

These stood on the page about performance until 0.6.0. Some were [measured again](figures-of-0.6.md) for that release, and most were not.

They are of commit 34be2c52, shortly before 0.4.0, unless a section names another: see [every run](figures-of-0.4.md). The machine was an AMD EPYC VM with 32 vCPUs, and the store the stand-in, with 50 to 200 ms of latency.

## Smaller loads

These ran side by side, on six to ten vCPUs each. **Each is a single run,** except that `two-tables` ran twice. All in this table kept every promise, and count.

| Workload | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Visible p99 |
|---|---|---|---|---|---|
| `two-tables` | 300 | 1.7 to 1.9 | 161 to 178 | 0.21, 0.28, 0.4 s | 2.5 s |
| The same with TLS (`--secure`) | 300 | 2.5 | 119 | 0.22, 0.31, 0.4 s | 2.5 s |
| `two-tables-gateways`: half of the bytes in writes of 20 to 400 keys | 298 | 2.5 | 118 | 0.24, 0.36, 1.1 s | 2.6 s |
| `twenty-tables` | 100 | 1.1 | 95 | 0.21, 0.29, 0.4 s | 2.4 s |
| `gateways/bytes`: writes of 0.5 MB and 8 keys | 250 | 1.1 | 235 | 0.25, 0.54, 0.9 s | 2.4 s |
| `gateways/steady`: small rows, 200 keys a write, four nodes | 10 | 1.2 | 9 | 0.26, 0.48, 0.9 s | 2.5 s |
| `gateways/burst`: three times the rate for 5 s | 10 | 1.3 | 8 | 0.25, 0.50, 1.1 s | 2.6 s |
| `gateways/pause`: a node stops for 30 s | 8 | 1.1 | 7 | 0.25, 4.7, 6.3 s | 5.2 s |

`pause` **misses its goal** of no wait over 5 s. In `gateways/overload`, three small nodes took 148 of the 450 MB/s offered. The excess waited with its senders, and the other tables kept every promise.

**`small-events` does not fit on eight vCPUs** with its clients and store. It took 100,000 of 125,000 writes a second, and writes waited up to 66 s. Release 0.3.0 took them all there, with waits of up to 24 s. With TLS it took 58,000, and writes were shed.

## Importing a million files

`python -m measure.hollow_import DIR PORT 2000 500 0.05 320 --at-end` has 2,000 workers import a million small files through three nodes, on a store with S3's limits on requests.
One run took 697 s, where those limits allow 571 s, and copied each file once. A light stream beside it had an ack p99 of 0.41 s, within the goal of 0.6 s.

## Beside Kafka, Flink and Iceberg

The usual alternative is Kafka 4.4, Flink 2.1 and Iceberg 1.12. They ran with rows of the same shapes, into unbucketed tables, which is their best layout.
They had one Kafka replica in memory, two batching producers, a local catalog and no upkeep. Their harness is not in this repository.

In two turns with `two-tables`, they took 91 to 93 MB/s per core, with a visible p99 of 4.1 s. So Firth takes 1.8 times as much for each core, or 1.3 times with half of its bytes from gateways. **The goal of at least twice is missed.**
Kafka acknowledges sooner, in 0.04 s, from that replica's memory.

### Kafka's producers

`python -m measure.producers --values json` sends 100 MB/s from two Java producers to one node. It took [three turns](kafka-and-followers-on-an-idle-machine.md) with the alternative, at c1e17d9a.

| Into | MB/s per core |
|---|---|
| Firth, from a JSON record for each row | 92 (90 to 95) |
| Kafka, Flink and Iceberg, from packed binary rows | 59 (47 to 61) |

That is 1.5 times as much. JSON has since become [about 13% cheaper](../decisions/json-straight-from-bytes.md). **The goal of twice is missed.**

## The bill, and upkeep

A node that owns buckets makes up to 20 puts a second beyond its files. In a cluster of 64 nodes or more it makes about 7, and acks take about 0.14 s longer. An idle node makes 0.25. These three figures are of 6f45b572.

`python -m measure.retention_soak DIR 3600` writes 600 rows a second into four tables on three nodes, with five minutes of retention and 30 faults. It ran [once](an-hour-with-retention.md), at a7b715db, on a busy machine.

Over the last 40 minutes the nodes used 0.31 cores, and made 38 puts, 2 lists, 56 gets and 2 delete requests a second. Resident memory stayed near 360 MB, and the store near 2,400 objects.
That load is light: **no steady state has been measured at a high rate.** Timed alone on an earlier build, compaction took about 0.6 cores for each 100 MB/s of small rows.

## Reading

### A query for one key

A query for one robot of 1,000 reads this share of a table's bytes. Ranges are over PyIceberg, Polars and Spark, with one run each on an earlier build (`python -m measure.one_key events 8 50`).

| Table | As first written | Once upkeep has settled |
|---|---|---|
| Events: rows of 200 bytes, at 8 MB/s | 6.2 to 6.6% | 1.7% |
| Frames: rows of 8 kB, at 20 MB/s | 2.9 to 3.2% | 1.9 to 2.0% |

### Followers

`python -m measure.follow --seconds 8` writes 20 MB/s to two nodes, which [followers](../../docs/follow.md) read. These are ranges of [three turns](kafka-and-followers-on-an-idle-machine.md#followers-that-keep-up), at c1e17d9a.

| Followers | From ack to follower, p99 | Writers' ack p99 | Node cores |
|---|---|---|---|
| None | | 263 to 337 ms | 0.20 to 0.24 |
| At the bucket's owner | 8 to 15 ms | 266 to 274 ms | 0.25 to 0.31 |
| At another node | 16 to 17 ms | 264 to 423 ms | 0.31 to 0.36 |

With a follower for each of 64 buckets, one warm node replays older frames at 338 to 358 MB/s, or 249 to 269 per core (`python -m measure.replay frames 40 40`). The first, cold pass gave 149 per core.

## Older still

Each link gives the method and the other runs.

| What | Measured |
|---|---|
| [`small-events`](figures-before-0.4.md#the-workloads), with enough cores | 28,000 writes a second per node core |
| [`fleet-kill`](fleet-kill-beside-0.5.md) at 24aec51c, on a machine that it fills | **All three runs broke the 15 s, and two the 10 s.** The longest waits were 15.0 to 23.4 s, in turn with 0.5.0's 6.1 to 14.0 s. |
| [An import worker](figures-before-0.4.md#imports) | 140 MB/s per core from CSV and 113 from JSON lines, where pyarrow takes 122 and 84 |
| [An import of 25 TB](figures-before-0.4.md#at-s3s-speeds) in hollow files, at S3's rates | Committed 46 s after its last file |
| [`firth write`, `firth scan` and Parquet imports](figures-before-0.4.md#commands-that-read-and-write-files) | 1.5 to 5 times the CPU of pyarrow or Polars, with the JVM's start. **The goals are missed.** |
| [The Python client](figures-before-0.4.md#clients-and-ways-in) | 58 to 68 MB/s per core in writes of 5,000 rows, and 13 to 15 in writes of 20, which have since become [two fifths cheaper](../decisions/turns-of-the-python-pipeline.md) |
| [Kafka's consumers](figures-before-0.4.md#kafkas-consumers) | 218 to 280 MB/s per node core for frames, and 55 to 60 for events |
| [`fleet` with its busiest node killed](figures-before-0.4.md#under-faults) | Longest waits of 8.2 to 10.7 s in three runs, and **16.0 s** in one that was starved of CPU |
| [1,000 real nodes](figures-before-0.4.md#1000-nodes) | Ready in 21.5 s. They took 1.5 GB/s and lost no row when 100 were killed, in a run that does not count. A stall of the store **broke the 10 s** to be visible. |
| [Simulated: 70 nodes at 1.5 GB/s](figures-before-0.4.md#with-costs), eight of them killed | Longest wait 6.8 s |

The same page has the costs of [commits, old tables, write IDs and partitions](figures-before-0.4.md#parts-of-a-node).
