# The speed of release 0.1

These are the runs of release 0.1 (78bd65b) and of the builds before it, as they were recorded then. "Now" means that release. Flow control, failure detection,
placement and commits have been rebuilt since, largely because of them. [The manual](../../docs/performance.md) has the current figures.

## The workloads

`bin/firth bench workloads/NAME.json`, with default settings and the stand-in store at 50-200 ms. The machine is a 32-vCPU AMD EPYC VM with 125 GB, on a host with other tenants.
Its speed varies: the same build has taken half the CPU within an hour. So compare only runs that took turns.

Figures are by run with the median in bold, or else medians of three. CPU is all that the node processes used, 30 s after a cold start,
so the JIT is still 5 to 10% of it. Runs this short leave out most of compaction. Every run in this table counted.

| Workload | Commit, and what else ran | Node cores | Per core | Ack p50, p99 | Visible p99 | Puts/s | Largest node |
|---|---|---|---|---|---|---|---|
| `two-tables`, 300 MB/s | cb8fe08; a short build in the second run | 1.82, 1.92, 1.91 | 165, 156, **157** MB/s | 0.18 s, 0.27 s | 2.1 s | 54 | 0.9 GB |
| The same, in turn with those | 1242bc7, the baseline | 2.35, 2.28, 2.38 | **128**, 132, 126 MB/s | 0.19 s, 0.27 s | 2.2 s | 54 | 1.0 GB |
| `twenty-tables`, 100 MB/s | 210208a, on 12 vCPUs; the peer on 16 others | 1.49, 1.55, 1.48 | **67**, 64, 68 MB/s | 0.18 s, 0.29 s | 2.4 s | 107 | 1.1 GB |
| `small-events`, 125,000 writes/s | cb8fe08, on 14 vCPUs; the tests on the other 18 | 5.51, 5.43, 5.43 | 22,800, **23,100**, 23,100 writes/s | 0.22 s, 0.41 s | 2.5 s | 172 | 1.2 GB |

`two-tables` is 1.2 times as fast as the baseline here. On a faster machine, the baseline took 185 MB/s per core. `small-events` misses its aim of 40,000 writes/s per core.
Stored bytes were 0.91 of the values' for frames and events together, and 0.58 for events alone. The aim of at most 1.1 times pyarrow's size [is met](#checking-flushing-and-compacting-rows).

### Beside Kafka, Flink and Iceberg

Kafka 4.4, Flink 2.1 and Iceberg 1.12 ran on the same VM, at the same rates and with rows of the same shapes: in turn with `two-tables`, and at the same time as `twenty-tables`. They lost and doubled nothing.

| Load | Their layout | Cores | MB/s per core | Visible p99 | Puts/s | Firth's MB/s per core over theirs |
|---|---|---|---|---|---|---|
| `two-tables` | Unbucketed, 4 tasks a table | 4.56, 5.09, 4.98 | 66, 59, **60** | 3.9 s | 18 | 2.5, 2.7, **2.6** times (the aim is 2.5) |
| `twenty-tables` | Unbucketed, 2 tasks a table | 4.07, 4.37, 4.14 | 24.6, 22.9, **24.1** | 3.9 s | 60 | 2.8 times (the aim of 8 is missed) |

Unbucketed is their best layout. With 64 buckets like Firth's, and 16 tasks a table, they took 9.4 MB/s per core into twenty tables, in one run on another VM.

Both had 30 s of warm-up, 60 timed seconds and the stand-in store on tmpfs. Their harness is not in this repository. These things differed:

| | Firth | Kafka, Flink and Iceberg |
|---|---|---|
| CPU counted | Two nodes, on JDK 25 | The broker, the JobManager and one worker, on JDK 17. The JIT was 9 to 16% of it. |
| An acknowledgement | The write is on the store | One Kafka replica has it on tmpfs, after 0.04 s at the median |
| Clients | 2,000, which resend 0.5% of their writes | Two batching producers, with no resends |
| Warm-up | A climb from 2%, at the full rate for the last 4.5 s | 20 s at a sixth of the rate, then 10 s at the full rate |
| The store's 50-200 ms | Added by the stand-in | Added by a proxy in front of it |
| Catalog | On the store, served by the nodes | A local SQLite file with no delay. Checkpoints, every 2 s, are local too. |
| Upkeep | On | None |
| Memory on tmpfs, whose first touch is costly on this VM | Only the store's, which is not counted | The broker's log too. The broker took 1.0 to 1.4 cores in all. |

### The whole fleet

`fleet` offers 1.5 GB/s from 40,000 clients to 300 tables on six nodes, for 30 timed seconds with a 4 GB import. Its readers load every table as an engine does.
It ran at 210208a, in turn with `fleet-kill` and with an earlier commit. The generator takes about 10 more cores and the store 3, so the machine has little to spare.

| Run | MB/s | Node cores | MB/s per core | Ack p50, p99 | Visible p99: frames, events, quiet tables | Puts/s | Largest node |
|---|---|---|---|---|---|---|---|
| 1 | 1,497 | 12.1 | 124 | 0.24 s, 0.62 s | 2.7, 3.1, 4.2 s | 663 | 2.1 GB |
| 2 | 1,497 | 11.4 | 131 | 0.23 s, 0.43 s | 2.5, 2.6, 4.2 s | 655 | 1.9 GB |
| 3 | 1,501 | **11.9** | **127** | 0.23 s, 0.39 s | 2.5, 3.2, 4.2 s | 664 | 2.0 GB |
| The aim | 1,500 | 12 | 125 | 0.2 s, 0.35 s | 3.5, 3.5, 5 s | 500 | 2 GB a core, so 4 GB |
| | Met | Met by the median | The same | Both missed | Met | Missed | Met |

Every promise held, and all three runs count. Commit 745505d took 12.9, 12.8 and 12.2 cores, with an ack p99 of 0.71, 1.5 and 0.50 s. A build disturbed its second run, which does not count.
Of the nodes' cores, 3.7 serve the clients' streams, 2.5 flush, 2.0 talk to the store, 2.0 run the protocol and 0.4 compile. A node's heap starts large, which moves about 3% of its CPU, in page faults, to before the timed part.

The machine's memory had all been touched first. On a fresh VM, which is slow to do that, an earlier build once fell behind in the warm-up and did not catch up: it lost nothing acknowledged, but writes waited up to 34 s.

**With the hottest node killed, every promise held, and all three runs count.** `fleet-kill` kills it 10 s in, during the import, and starts it again 10 s later.
The aim for the other nodes' buckets is missed.

| Run | MB/s | Node cores | Slowest acknowledgement | Ack p99 of the other nodes' buckets (the aim is 1 s) | Slowest to be visible | Largest node |
|---|---|---|---|---|---|---|
| 1 | 1,466 | 14.0 | 8.4 s | 3.3 s | 6.8 s | 2.7 GB |
| 2 | 1,469 | 13.7 | 11.5 s | 5.4 s | 6.8 s | 3.0 GB |
| 3 | 1,486 | 11.6 | 5.6 s | 1.6 s | 6.7 s | 2.5 GB |

In the first two, the machine had 28 of its 32 vCPUs busy. The rate fell to about 300 MB/s, and the backlog was gone 12 and 16 s after the kill. Waits then rose once more, to 7 s, from about 7 s after the restart;
the likely cause is that the cold node is given buckets. Nodes with cores of their own have not been measured under this workload.

### Requests and sizing

At S3's list prices, a put a second costs about $13 a month and a get a second about $1. `fleet`'s 660 puts and 1,240 gets a second, with every table
polled several times a second, are about $10,000 a month. `twenty-tables` costs about $1,500 and `two-tables` $730: the bill follows the number of active tables more than the bytes.
Readers that only watch for new versions can [save a put on each commit](../../docs/catalog.md#polling).

Allow a core and 2 GB for each 100 MB/s or 20,000 writes/s, whichever needs more, over loopback-fast networking, and 30% more with TLS. A light load spread over many tables, like `twenty-tables`, needs up to half as much again.
Then add room for one node to fail, and for any node to inherit the busiest bucket and its backlog: in `fleet-kill`, the five that were left took up to 1.5 times the usual rate. [Other ways in](#ways-in-and-shapes) cost more for each write than the Java client.

## The S3 client and the stand-in store

One client process and one store process on loopback, with plain HTTP, the store on tmpfs and JVMs warm. CPU is each
process's user and system time. The machine, a 32-vCPU AMD EPYC VM, was busy with other work, and repeats differ by 20 to 40%.

| Load, at 50-200 ms | Client | Store |
|---|---|---|
| 8 MB puts, 1.6 GB/s | 0.53 CPU-s/GB | 0.55 CPU-s/GB |
| 8 MB puts, 3.5 GB/s (the most that was offered) | 0.43 CPU-s/GB | 0.45 CPU-s/GB |
| 8 MB gets, 0.8 GB/s | 0.59 CPU-s/GB | 0.56 CPU-s/GB |
| 1 KB puts, 2,000/s | 200 µs each | 360 µs each |
| 1 KB gets, 2,000/s | 165 µs each | 185 µs each |

Puts are deleted about a second later, as a log's are, so the store reuses its files; a store that only grows pays more, for new pages.
Two million keys of 86 bytes take 0.8 GB of the store's heap.

```sh
FIRTH_STORE_SECRET=test-secret bin/firth store --dir /dev/shm/load --port 8470 & store=$!
./mvnw -q -pl modules/standin -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
t=modules/standin/target
"$(bin/find-java)/bin/java" @bin/jvm.options -cp "$t/test-classes:$t/classes:$(cat $t/cp)" \
  dev.firth.standin.StoreLoad http://127.0.0.1:8470 $store direct:put:1000:5000:10 \
  direct:put:8000000:200:{10,10} direct:put:8000000:450:10 heap:get:8000000:100:5 \
  direct:put:1000:2000:8 heap:get:1000:2000:{6,6}
```

## Commits

The store (50 to 200 ms) and the clock are simulated here, so only CPU time depends on the machine: a 32-vCPU AMD EPYC VM that was busy
with other work. CPU is that of one thread in a warm JVM, and leaves out the S3 client. Each row is the mean of 256 commits of one file
with 15 columns of statistics, to a table that gets a commit every 2 s and is not compacted. The data file's own put is not counted.

| After commit | CPU | Puts | Gets | Bytes put | Wait | Wait on a node with no cache | Size of a load | Manifests | Metadata objects |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 0.30 ms | 3.04 | 0.13 | 21 KB | 277 ms | 636 ms | 152 KB | 11 | 649 |
| 500 | 0.35 ms | 3.07 | 0.16 | 23 KB | 275 ms | 641 ms | 156 KB | 10 | 1,719 |
| 10,000 | 0.31 ms | 3.07 | 0.13 | 24 KB | 271 ms | 665 ms | 165 KB | 18 | 8,762 |
| 50,000 | 0.19 ms | 3.07 | 0.13 | 25 KB | 271 ms | 651 ms | 181 KB | 27 | 10,609 |

With garbage collection, at a grace period of two hours, a commit costs 0.8 ms and 0.5 gets. Readers add a metadata file, of the size of a load,
for each version that they load, unless they [decline it](../../docs/catalog.md#polling):

| Commits for each load | Puts for each commit | Time of a load | Puts, with the file declined | Time of a load |
|---|---|---|---|---|
| 1 | 4.04 | 129 ms | 3.07 | 128 ms |
| 4 | 3.31 | 254 ms | 3.07 | 139 ms |
| 256 | 3.08 | 441 ms | 3.07 | 244 ms |

| 64 owners of one table, flushing every 2 s | Lost swaps per version | Puts per flush | Gets per flush | Wait p50 | p99 | Worst |
|---|---|---|---|---|---|---|
| Links up | 0 | 0.05 | 0.08 | 0.33 s | 0.48 s | 0.51 s |
| Every link between nodes cut | 21 | 9.3 | 55 | 2.2 s | 5.2 s | 5.7 s |

```sh
./mvnw -q -pl modules/tables -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
t=modules/tables/target
"$(bin/find-java)/bin/java" -XX:+UseParallelGC -cp "$t/test-classes:$t/classes:$(cat $t/cp)" dev.firth.tables.CommitCosts
```

## Write IDs

One thread does all the work, with a budget of 256 MB and a checkpoint every 250,000 writes. The store is in memory, and its 50-200 ms pass in
simulated time, so an open's figure is that time plus the CPU's, without any transfer time. Single runs, on a 32-vCPU AMD EPYC VM that had other work.

| IDs | CPU for each write, merges included | New IDs that waited for the store | Open after a takeover | Memory once open |
|---|---|---|---|---|
| `numbered`: 100 million in one bucket, from 40,000 writers | 0.7 µs | 0 | 0.08 s, 1 request | under 1 MB |
| `sparse`: the same, using every 300th number | 0.9 µs | 0 | 0.41 s, 37 requests | 1 MB |
| `uuid`: 10 million in one bucket | 2.3 µs | 0.011% | 0.45 s, 42 requests | 29 MB |
| `fleet`: 20 million in 540 buckets, from 13,000 writers | 1.2 µs | 0 | 0.48 s, 25 requests | 13 MB |

Each then recognises its very first ID, in one more trip. A node gives 6% of its `--memory` to write IDs. Free-form IDs take 3 bytes each of that, and once they
no longer fit, more and more new ones wait for the store. Past about 10 million for each megabyte, their directories alone exceed the budget.

```sh
./mvnw -q -pl modules/ids -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
t=modules/ids/target
"$(bin/find-java)/bin/java" -Xmx8g -cp "$t/test-classes:$t/classes:$(cat $t/cp)" dev.firth.ids.IdsBenchmark uuid
```

On real processes, one Java client fills one bucket with one-row writes as fast as it can. Four 2 GB nodes, each with 123 MB for write IDs, share an 8-vCPU VM
with the client and a 50-200 ms store. Each owner in turn then takes 500,000 more writes and fails, at once or after 10 s of rest. The time runs from the
signal until the very first ID is answered as a duplicate. There was one run of each, at 210208a.

| IDs | Filled at | At rest: `kill -9` | SIGSTOP | At once: `kill -9` | SIGSTOP | Whole live heap: owner, heirs | Largest process |
|---|---|---|---|---|---|---|---|
| 100 million from 40,000 writers | 275,000/s | 2.1 s | 2.9 s | 3.2 s | 3.6 s | 213 MB, 79-83 MB | 1.1 GB |
| 10 million UUIDs | 65,500/s | 2.0 s | 3.3 s | 3.3 s | 3.8 s | 182 MB, 98-123 MB | 1.0 GB |

Every table ended with exactly one row for each ID. One stream of UUIDs slows as its bucket fills, to about 16,000 a second at 10 million.

```sh
python -m measure.write_ids numbered 100000000     # or: uuid 10000000
```

## The Java and Python clients

One client writes one robot's rows to one node as fast as it can, with default settings and a 50-200 ms store. CPU is all of the client's process.
This is one run on a 32-vCPU AMD EPYC VM that was several times oversubscribed, so the rates are floors. The CPU figures of another run were up to 2.3 times higher.

| Client and input | 4 KB writes of 20 rows: writes/s | µs each | 1 MB writes of 128 rows: MB/s | MB/s per core |
|---|---|---|---|---|
| Java, `RowWriter` | 45,000 | 6 | 276 | 1,270 |
| Java, maps | 58,000 | 13 | 216 | 825 |
| Python, Arrow batches | 5,200 | 117 | 59 | 586 |
| Python, dicts | 2,300 | 234 | 78 | 419 |

One client's rate is at most its window over the time to an ack: 64 MiB in about 0.2 s. `withMaxInFlightBytes` widens Java's. A Flight stream's is 32 MiB at the node.
Python pays for each write, so give it large ones.

```sh
python -m measure.clients
```

## Imports

`python -m measure.imports WHAT` starts three nodes and the stand-in at 50-200 ms, on tmpfs if `TMPDIR` says so. The machine, a 32-vCPU
AMD EPYC VM, was busy with other work (load 25 to 70). Nodes, store and workers shared two of its cores with each other and with a second measurement.

**`commit`**: 200 parts of real Parquet files are reported to one node, and committed through another that has not seen the import.

| Files | Commit | Live heap of a node afterwards | Planning, writing and reporting |
|---|---|---|---|
| 200 | 3.22 s (the nodes' first), 1.51 s, 1.30 s | 17-19 MB | 25-35 s |
| 100,000 | 0.97 s, 1.19 s, 1.10 s | 18-22 MB | 98-125 s |

**`streams`**: ten waves of ten imports commit at the same moment, through all nodes, into a table whose 64 buckets take a stream of 400-row writes.
In one run all 100 committed, the slowest in 1.53 s. Of 148 head swaps 1 conflicted, and the slowest write was visible 4.98 s after its acknowledgement.

**A worker**: one `firth import work` process, held to one core, from its start to its exit. Inputs are local and in the page cache. pyarrow 23 reads
the same files with the types given, and writes zstd Parquet to the same store. The two take turns, three times. Figures are MB of unzipped input per
CPU second, for commit `aeaf5a2`, at a load of 23 to 40, with the store on disk. The same run can differ by a quarter from one minute to the next.
The `parquet` row is for commit `76b8d1a`, on a slower machine.

| `WHAT` | Input | Firth | pyarrow |
|---|---|---|---|
| `parquet` | 9.5 GB that fits the table: ten columns of numbers, times and short strings | 784, 1,049, 921 | |
| `csv` | 4.4 GB of those columns | 224, 206, 223 | 202, 212, 222 |
| `csv-gzip` | 1.6 GB of them, in gzip | 133, 116, 111 | 122, 121, 124 |
| `csv-small` | 1,000 files of 1.1 MB, which Firth gathers into larger ones | 98, 114, 106 | 89, 95, 93 |
| `csv-short` | One file of 110 MB | 40, 34, 30 | 87, 81, 125 |
| `csv-text` | 2.2 GB of free text, with quotes, line ends and accents | 169, 185, 170 | 201, 200, 198 |
| `csv-orders` | 1.8 GB of UUIDs, dates, URLs, prices and doubles with exponents | 200, 205, 203 | 206, 237, 246 |
| `csv-trips` | 1.8 GB of two times and fourteen very short cells | 134, 138, 130 | 147, 130, 122 |
| `csv-wide` | 1.9 GB in 200 columns | 122, 127, 123 | 88, 95, 82 |
| `jsonl` | 4.5 GB of the ten columns | 201, 198, 163 | 150, 126, 125 |
| `jsonl-text` | 2.3 GB of the free text | 175, 156, 178 | 154, 154, 160 |
| `jsonl-nested` | 1.3 GB of structs and short lists | 89, 92, 91 | 77, 84, 87 |
| `jsonl-wide` | 1.8 GB in 200 columns | 105, 104, 113 | 77, 77, 73 |

By the medians, Firth is 1.1 to 1.6 times as fast as pyarrow on JSON Lines. On CSV it is level for short values, and faster for wide files and small ones.
It is slower by 5% on gzip, by 15% on free text and on `csv-orders`, and takes two and a half times as long on a short job. Starting the JVM and compiling cost
1.5 to 3 CPU seconds, whatever the job, which is about the whole difference. Firth's files were 0.97 to 0.99 times the size of pyarrow's for `csv`, `csv-text` and `csv-orders`.

CSV is converted a column at a time. It goes row by row, which is slower and not measured here, if the table is partitioned, a cell holds JSON, the text is not UTF-8, or a space follows each delimiter.

**25 TB, by extrapolation** from the slowest of each three runs, if the inputs and the store keep up. In 8 hours that is 870 MB/s.
TLS and inputs on the store cost more, and are not measured.

| Input | Cores for 8 hours | Minutes on 200 one-core workers |
|---|---|---|
| `parquet` | 2 | 3 |
| `csv` | 5 | 10 |
| `jsonl` | 6 | 13 |
| `csv-gzip`, of 25 TB once unzipped | 8 | 19 |

## Ways in and shapes

Each figure is one run of commit `f6f1aba` on a 50-200 ms store. The clients, the store and the nodes shared four cores of a 32-vCPU AMD EPYC VM that other work kept at a load of about 60, where
repeats differ by up to 40%. CPU is the nodes', without the JIT's. At these low rates much of it is what two nodes use whatever they are sent, so compare the rows with each other and not with the workloads above.

**Through the Java client**, on two nodes. Every promise held in every run. Each pair of figures is the smaller size, then the larger.

| Shape | Sizes | MB/s | Writes/s | Node cores | Ack p99 | Visible p99 |
|---|---|---|---|---|---|---|
| `plain`: 20 events of one key | By rate | 2, 20 | 535, 5,400 | 0.28, 0.44 | 0.28, 0.26 s | 2.2, 2.2 s |
| `uuid-ids` | By rate | 2, 20 | 535, 5,300 | 0.20, 0.42 | 0.27, 0.26 s | 2.2, 2.2 s |
| `gateway` | 20, 200 keys a write | 10 | 2,700, 270 | 0.72, 0.47 | 0.28, 0.34 s | 2.3, 2.2 s |
| `sparse`: 95% null | 40, 400 columns | 20 | 25,700, 4,600 | 0.82, 0.79 | 0.26, 0.26 s | 2.4, 2.5 s |
| `lists` | 4, 40 list columns | 20 | 44,000, 5,400 | 0.90, 0.55 | 0.28, 0.26 s | 2.3, 2.2 s |
| `large-rows` | 0.8, 8 MB a row | 60 | 75, 7 | 0.35, 0.35 | 0.26, 0.41 s | 2.3, 2.3 s |
| `idle-tables`: a write a minute | 200, 2,000 tables | 0.01, 0.1 | 3, 30 | 0.49, 1.55 | 0.58, 0.68 s | 2.4, 4.7 s |
| `reconnect`: all at once, twice | 800, 8,000 clients | 10 | 2,700 | 0.61, 0.75 | 0.54, 0.90 s | 2.5, 2.5 s |
| `bursts` of 3 s, twice | 2, 20 times 3 MB/s | 4, 20 | 1,000, 5,400 | 0.36, 0.54 | 0.29, 0.41 s | 2.1, 2.3 s |

The benchmark loads every idle table through the catalog every 0.4 s, and with 2,000 of them its nodes were short of CPU.

```sh
python -m measure.shapes
```

**Over HTTP with JSON lines, and from pyarrow over Flight**, into one table of 64 buckets. With two nodes, half the writes are forwarded. All were acknowledged, though none was sent twice and the HTTP runs start at their full rate on cold nodes.

| Each write | `--shape`, `--size` | Nodes | Writes/s | HTTP: CPU each | MB/s per core | Flight: CPU each | MB/s per core |
|---|---|---|---|---|---|---|---|
| 20 events, 3.8 kB | `events`, 20 | 1 | 5,000 to 6,000 | 124 µs | 31 | 118 µs | 32 |
| The same | `events`, 20 | 2 | 5,000 to 6,000 | 219 µs | 17 | 177 µs | 21 |
| 200 events | `events`, 200 | 2 | 600 | 1.4 ms | 28 | 0.86 ms | 44 |
| 200 events of 200 robots | `gateway`, 200 | 2 | 400 | 2.4 ms | 16 | | |
| 5 rows with a map and 20 structs | `nested`, 20 | 2 | 5,100 | 200 µs | 21 | | |
| The same with 200 structs | `nested`, 200 | 2 | 600 | 1.6 ms | 25 | 1.2 ms | 34 |
| 5 rows that fill 20 of 40 columns | `sparse`, 40 | 2 | 2,200 | 214 µs | 4 | | |
| The same, of 400 columns | `sparse`, 400 | 2 | 2,100 to 3,000 | 292 µs | 3 | 316 µs | 3 |
| One row of 8 MB | `large`, 8000 | 2 | 8 | 102 ms | 79 | 46 ms | 173 |

Most of a small write's cost is the same whatever it holds, so send few and large ones. Arrow carries every column of a batch, null or not: leave unused columns out of a stream's schema.

```sh
python -m measure.ways_in --way http --shape events --size 20 --rate 6000 --writers 1000 --nodes 1 --seconds 15
```

## TLS and tokens

`bin/firth bench workloads/fleet.json --secure` at 45086b9, on a machine like that of [the workloads](#the-workloads). The store was reached by plain HTTP.
**No run counts:** with TLS the generator takes 11 cores, 29 of the 32 vCPUs are busy, and it sends late.

| MB/s | Node cores | MB/s per core | Ack p50, p99 | Promises |
|---|---|---|---|---|
| 1,318 | 14.8 | **89** | 2.8 s, 5.7 s | Held |
| 1,499 | 15.1 | 100 | 0.9 s, 2.9 s | Held |
| 1,080 | 13.3 | 81 | 7.1 s, 9.8 s | **The 15 s broke**: waits reached 28.8 s, and 572,000 writes were shed or given up |

The run that kept the rate took about 30% more CPU than that commit's two plain runs that count, most of it in the threads that serve clients.
A token is verified once and then remembered, so what remains for each write is a look at the clock and at its tables.

## Checking, flushing and compacting rows

One thread's CPU time, warm, in MB of values a second: the median of five passes over the row shapes of `fleet`. The machine, a
32-vCPU AMD EPYC VM, was overloaded with other work, and other runs were up to 2.5 times faster.

| Rows | Flush size | Check | Flush | Compaction | Stored bytes per byte | Size against pyarrow's zstd |
|---|---|---|---|---|---|---|
| frames | 8 MB | 8,600 | 1,550 | 1,230 | 0.998 | 1.00 |
| frames | 150 kB | 10,400 | 1,160 | 1,150 | 1.006 | 0.96 |
| events | 8 MB | 1,500 | 176 | 213 | 0.562 | 0.88 |
| events | 150 kB | 1,140 | 151 | 177 | 0.570 | 0.89 |
| events | One write, 4 kB | 1,520 | 34 (122 µs a file) | 37 | 1.147 | 0.62 |

```sh
./mvnw -q -pl modules/bench -am test -Dtest=RowCosts -Dsurefire.failIfNoSpecifiedTests=false
```

It leaves sample files in `modules/bench/target/row-costs`; the last column compares each with `pq.write_table(pq.read_table(file), compression="zstd")`.

## Queries before and after compaction

An hour of the same rows in two tables: 7.2 million rows from 2,000 robots, on a 50-200 ms store. Each time is the median of three PyIceberg
scans, with the catalog load, on four cores that another run shared. The compacted table's newest minute is still as flushed.

| Query | As flushed | Compacted |
|---|---|---|
| The last minute | 40 files, 3.2 s | 41 files, 3.0 s |
| One robot's hour | 2,400 files, 120 s | 87 files, 5.5 s |
| Everything | 2,400 files, 119 s | 87 files, 5.9 s |

```sh
python -m measure.queries 3600
```
