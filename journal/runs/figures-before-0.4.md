# Figures of builds before 0.4.0

This was the page on performance until the last runs of 0.4.0. [Today's page](../../docs/performance.md) has the newer figures.

Unless a section says otherwise, the machine is a 32-vCPU AMD EPYC VM with 125 GB, settings are the defaults, and the store is the stand-in at 50-200 ms.
The VM's speed varies up to twofold, so compare only runs that took turns. Amazon S3 has not been measured.

**Each figure names its commit, and most are older than 0.3.0.** Release 0.2.0 is a6d0fe8. "Recorded at" names the commit that wrote a figure down, where the build that ran was not noted.
A figure marked 0.1 is of that release (78bd65b) or a build shortly before it. The journal has all of that release's runs:
[speed](../runs/figures-0.1-speed.md), [large clusters](../runs/figures-0.1-scale.md) and [faults](../runs/figures-0.1-faults.md).
The `python -m` commands need the [Python tools](../../docs/testing.md).

## The workloads

`bin/firth bench workloads/NAME.json`, described in [benchmarking](../../docs/benchmarking.md#workloads). Each figure is the median of three runs, or the range of two, in which every promise held.
CPU is all that the node processes used, from 30 s after a cold start. Runs this short leave out most of compaction.

| Workload | Commit | Node cores | Per core | Ack | Visible p99 |
|---|---|---|---|---|---|
| `two-tables`, 300 MB/s | 2c2002f | 1.5 | 207 MB/s | p99 0.27 s | 2.5 s |
| `twenty-tables`, 100 MB/s | 210208a (0.1) | 1.5 | 67 MB/s | p50 0.18 s, p99 0.29 s | 2.4 s |
| `small-events`, 125,000 writes/s | ba704c08 | 4.5 | 28,000 writes/s | p50 0.21 to 0.22 s | 2.5 s |
| `fleet`: 1.5 GB/s from 40,000 clients into 300 tables, and an import | 7d1cb8c5, two runs | 12.7 to 13.4 | 112 to 118 MB/s | p50 0.27 to 0.31 s, p99 0.68 to 1.2 s | 3.6 s |

2c2002f and ba704c08 have some of the fixes of 0.3.0. In turn with them, a6d0fe8 took the same CPU on `two-tables`, and 5% less on `small-events`, with half the gets.

**`fleet` nearly fills the machine,** which the nodes share with the clients and the store. A third run kept every promise but does not count, as the nodes waited longer for a core than they ran. It took 115 MB/s a core, and writes waited up to 2.2 s.
In turn with these, 0.3.0 took 117 to 126 MB/s a core, in runs that do not count either. The journal has [every run](../runs/fleet-at-7d1cb8c5.md).

### Beside Kafka, Flink and Iceberg

Kafka 4.4, Flink 2.1 and Iceberg 1.12 ran beside release 0.1, on a VM where that took 157 MB/s per core into two tables. They ran at the same rates and with rows of the same shapes, into unbucketed tables, which is their best layout.

| Load | Cores | MB/s per core | Visible p99 | Puts/s | Firth 0.1's MB/s per core over theirs |
|---|---|---|---|---|---|
| `two-tables` | 5.0 | 60 | 3.9 s | 18 | 2.6 times |
| `twenty-tables` | 4.1 | 24 | 3.9 s | 60 | 2.8 times |

They had one Kafka replica on tmpfs, two batching producers, a local catalog and no upkeep. Their harness is not in this repository; the journal lists
[every difference](../runs/figures-0.1-speed.md#beside-kafka-flink-and-iceberg).

### Kafka's producers

`python -m measure.producers --values json --warm-up 45 --seconds 25` sends 100 MB/s from two Java producers to one node, and checks every row's offset. These are medians and ranges of three runs, at 08352cca.

| Into | MB/s per core | Over the first row |
|---|---|---|
| Kafka, Flink and Iceberg: packed rows become columns, partitioned by bucket | 37 (37-47) | |
| Firth, `json`: a record for each row becomes columns | 99 (89-100) | 2.6 times, and 1.9 at worst |
| Firth, `raw`: packed rows stay bytes | 222 (205-229) | 5.9 times |

**The first row ran on another VM of the same kind, and not in turn** ([details](../runs/kafka-producers.md)).

### Requests and sizing

At S3's list prices, a put a second costs about $13 a month and a get a second about $1. So `two-tables`, with 53 puts a second, costs about $730 a month (3837530). `fleet`, with every table
polled several times a second, costs about $12,100, for 800 puts and 1,660 gets a second (7d1cb8c5). The bill follows the number of active tables more than the bytes. Readers that only watch for new versions can [save a put on each commit](../../docs/catalog.md#polling).

An owner costs up to 20 puts a second beyond its files, and about 7 in a cluster of 64 nodes or more, where acknowledgements take about 0.14 s longer for it. A spare costs 0.25.
In [the simulation](../../docs/testing.md#runs-with-costs), `fleet` makes just under 1,500 puts a second on 70 two-core nodes. On 1,000 it uses 63 and, with seven of them killed, makes 1,860. Either way, about 5% of its bytes are forwarded.
This paragraph was recorded at 6f45b572.

Allow a core and 2 GB for each 100 MB/s or 20,000 writes/s, whichever needs more, on a network as cheap as loopback. Add 30% for TLS, and up to half for a light load over many tables (0.1).
Then add room for a node to fail, and for another to inherit the busiest bucket and its backlog. Without that room, writes can wait longer than 15 s.

### Gateways

These four of `workloads/gateways/` ran side by side, on eight cores each, except that `burst`'s figures are from a machine with other work. Each run below counted, and kept every promise.

| Workload | Commit | MB/s | Node cores | Median ack | Longest wait |
|---|---|---|---|---|---|
| `steady`: 200 keys a write, four owners | c8d530bd, three runs | 10 | 1.1 to 1.3 | 0.26 s | 0.9 s |
| `burst`: three times the rate for 5 s | 2a928b6e, one run | 10 | 1.45 | 0.25 s | 0.8 s |
| `pause`: an owner stops for 30 s | c8d530bd, one run | 8.2 | 1.0 | 0.24 s | 5.8 s |
| `bytes`: two owners | c8d530bd, three runs | 250 | 1.0 to 1.2 | 0.25 s | 0.9 s |

**`fleet-gateways` breaks the 15 s** when it shares 32 cores with its clients and the store. In [three runs](../runs/fleet-at-7d1cb8c5.md#fleet-gateways) at 7d1cb8c5, none of which counted, the nodes took 1,098 to 1,299 of 1,500 MB/s, at 71 to 81 MB/s a core.
Gateways waited 3.2 to 11.5 s at the median, and the longest waits were 31 to 39 s. Two runs each shed or gave up over 230,000 writes.

## On separate machines

Each machine is a VM with 2 vCPUs and 8 GB. Its network is a tunnel that runs on those same cores, and takes more of them than the node does. So these runs say nothing about MB/s per core.

[`measure.hosts`](../../docs/benchmarking.md#on-a-list-of-hosts-with-faults) ran `fleet-night` without its gateways once, at 083d99c8, on 70 such nodes. The store and the clients had 78 more machines, of 4 vCPUs.
The hot owner was paused for 30 s, a committer killed, and then seven nodes. A process of the store then also stalled, unasked.

| | Measured | Goal |
|---|---|---|
| Taken | 1,499 MB/s | 1,500 |
| Rows lost or doubled | 0 of 330 million | 0 |
| Longest to be visible | 9.5 s | 10 s |
| Wait for an ack: p50, p99, longest | 0.44 s, 5.3 s, **16.7 s** | at most 15 s |
| Other nodes replaced | **5** | 0 |
| Each import of 45 GB | 48 to **63 s** | 50 s |

**It broke the 15 s, and does not count.** With its gateways the same cluster took about 1,400 MB/s, and missed both time limits before any fault. [The journal](../runs/gateways-on-separate-machines.md) has every run.

### 1,000 nodes

These are real processes, 14 to 20 on each VM of 8 vCPUs, run by [`measure.hosts`](../../docs/benchmarking.md#on-a-list-of-hosts-with-faults). In one run, of ee80fec, all started at once on a store limited like a new S3 bucket, and then idled for five minutes.

| | Measured | Goal |
|---|---|---|
| All ready after | 21.5 s | 60 s |
| Nodes replaced during the start; at rest | 8; 0 | 0 at rest |
| Store requests a second from a node: mean, most | 2.20, 2.25 | 3 |
| Requests for the busiest key, in its busiest second | 55 | 100 |
| CPU of an idle node, once warm | 0.03 cores | |

**No run under load counts at this size.** One, of 0180121, put 80 s of `fleet-wide` on 1,000 nodes, with the store on 54 more VMs and the clients on 14. It took 1,500 MB/s from 40,000 clients into 3,000 tables, and lost or doubled none of 168 million rows.
Acks took 0.41 s at the median and 5.0 s at p99. The generator sent 1% of the writes over 0.3 s late, so bench does not count the run.

| Span | Longest wait for an ack | Longest to be visible | Live nodes replaced |
|---|---|---|---|
| No fault | 4.9 s | 5.3 s | 0 |
| 100 nodes killed at once | 10.0 s | 7.8 s | 0 |
| They all return | 4.9 s | 5.0 s | 0 |
| One store process stalled for 5 s | 9.9 s | **10.8 s** | 1 |

**The stall broke the 10 s, in two tables.** The journal has [every run](../runs/a-thousand-processes.md#the-runs).

## In the simulation

### With costs

`bin/simulate --scenario NAME` runs the production protocol code and Java client on [modelled machines](../../docs/testing.md#runs-with-costs). Some prices are fitted or guessed, so these compare designs, and do not predict a real cluster.
Each row is seed 0, recorded at ba3b168e. No write was given up, and no healthy node was replaced.

| Scenario | MB/s taken | Longest wait for an ack | Longest to be visible | Ack p99 of the buckets not concerned |
|---|---|---|---|---|
| `peak`: 70 nodes; the hot owner paused, then eight killed | 1,500 | 6.8 s | 5.2 s | 0.83 s |
| `small-peak`: the like on 12 nodes | 250 | 5.5 s | 5.0 s | 0.50 s |
| `starved`: two of 16 nearly full nodes killed | 296 | 51 s | 6.9 s | 29 s |
| `overload`: three times what the nodes can take | 363 | 41 s | 5.4 s | 2.2 s |
| `hot-bucket`: twice what one owner can take | 173 | 8.3 s | 3.8 s | 0.39 s |

In the last three, the nodes lack room for the load, and the excess waits with its senders. The simulated `peak` has its median node 49% busy, where the real one was 64%.
`store-cut` broke both limits: with 3,000 tables left on 12 small nodes, rows took 20 to 23 s to be visible and writes waited up to 55 s. Its client process also ran out of open files.

### 1,000 idle nodes

CPU is free here, and the store takes 3,500 writes and 5,500 reads a second, like a new S3 bucket. This is one run, recorded at 8d3ac726. [Some costs grow](../../docs/architecture.md#what-grows-with-the-cluster) with the cluster.

| Event | Took | Store requests a second from each node | On the busiest key |
|---|---|---|---|
| All start at once | 4 s | 8.5 | 1,317 |
| At rest | | 2.2 | 34 |
| A tenth die, and leave every node's roster | 5 s | 16 | 60 |
| They return | 2 s | 2.8 | 195 |

```sh
./mvnw -q -pl modules/sim -am test -Dtest=IdleClusterTest -Dfirth.sim.nodes=1000 -Dsurefire.failIfNoSpecifiedTests=false
```

## Under faults

Each row is one run. In the first three, four nodes took 2.3 MB/s on a machine that had other work, before the last changes to failure detection.
Those were recorded at 8d3ac726, and the other three at 17aadd77, 89bc5f75 and 046f29e5.

| Fault | Longest wait for an ack | Longest to be visible |
|---|---|---|
| The hot owner killed | 1.8 s | 3.1 s |
| The hot owner paused | 4.1 s | 4.7 s |
| A node stopped for 1.3 s in every 1.5 s | 5.0 s | 5.6 s |
| `firth bench workloads/faults/slow-link.json`: a node's link to the store drops far below its need | | 6.6 s |
| `faults/overload.json`: 600 MB/s offered and 463 taken, on 12 vCPUs | | 3.2 s |
| Seven partial cuts of [the audit](../runs/runs-of-0.2.md#runs-of-the-audit), under its own load. With no CPU to spare, it broke both limits. | 7.3 s | 7.3 s |

`fleet-kill` kills the hottest node of `fleet`, on one nearly full machine. Shortly before 7d1cb8c5, [three runs](../runs/fleet-at-7d1cb8c5.md#fleet-kill) all counted and kept every promise.
The longest waits were 8.2 to 10.7 s for an ack, and 6.4 to 7.1 s to be visible. **In a run at 24395c74 the host starved the nodes of CPU, and writes waited 16.0 s.**

## Parts of a node

These are single runs on a machine that had other work, where CPU times can differ twofold. CPU is one thread's, in a warm JVM.
They were recorded at 8d3ac726, except the table of commits (c6fe04f6) and the row `numbered` (d6c9781b).

### Commits

The store and the clock are simulated. Each row is the mean of 256 commits of one file, to a table that is compacted after every 48.

| After commit | CPU | Puts | Gets | Bytes put | Wait | Wait on a node with no cache | Size of a load |
|---|---|---|---|---|---|---|---|
| 0 | 0.4 ms | 3.0 | 0.1 | 21 kB | 281 ms | 627 ms | 199 kB |
| 10,000 | 0.8 ms | 3.3 | 1.6 | 31 kB | 280 ms | 655 ms | 227 kB |
| 50,000 | 0.6 ms | 3.3 | 1.5 | 32 kB | 286 ms | 676 ms | 247 kB |

With 64 owners of one table, no swap is lost and the slowest commit takes 0.5 s. With every link between them cut, none is lost either, and it takes 5.2 s.

### Old tables

Each day brings and drops 163,840 files. The store is simulated, and holds only metadata. These are the second day's costs, at 2be5808b; the first pass over a table that has no [index](../../docs/upkeep.md#compaction) reads all its manifests.

| Files | Dropping | New root | Collection | Bytes that a commit puts |
|---|---|---|---|---|
| New table | | | | 28 kB |
| 1 million | 2.2 s, 32 gets | 1.5 s, 17 gets | 2.0 s, 146 gets | 33 kB |
| 10 million | 2.3 s, 32 gets | 1.5 s, 17 gets | 2.1 s, 152 gets | 38 kB |

Times are CPU. A commit writes the list of all manifests, which grows by about 35 bytes for each full one.
A real node with `--memory 1g` dropped and collected a thirtieth of 10 million files in 161 s, with that first pass ([method](../decisions/work-follows-change.md#measured-again-for-one-days-work)).

### Write IDs

The store is in memory, and its latency is simulated. The budget is 256 MB, and CPU includes merges.

| IDs | CPU for each write | New IDs that waited for the store | Open after a takeover | Memory once open |
|---|---|---|---|---|
| `numbered`: 100 million in one bucket, from 40,000 writers | 1.0 µs | 0 | 0.08 s | under 1 MB |
| `fleet`: 20 million numbered ones in 540 buckets | 2.4 µs | 0 | 0.41 s | 13 MB |
| `uuid`: 10 million in one bucket | 3.7 µs | 0.011% | 0.46 s | 29 MB |

A node gives 6% of its `--memory` to write IDs. Free-form IDs take 3 bytes each of that, and once they no longer fit, more and more new ones wait for the store.
Past about 10 million for each megabyte, their directories alone exceed the budget. On the store, a write's digest takes about 12 bytes, or 28 with a free-form ID.

```sh
./mvnw -q -pl modules/tables,modules/ids -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp
run() { t=modules/$1/target; "$(bin/find-java)/bin/java" -Xmx24g -cp "$t/test-classes:$t/classes:$(cat $t/cp)" "${@:2}"; }
run tables dev.firth.tables.CommitCosts
run tables dev.firth.tables.OldTableCosts
run ids dev.firth.ids.IdsBenchmark fleet
```

### Rows and files

Rates are MB of values a second, for the rows of `fleet`.

| Rows | Flush size | Check | Flush | Compaction | Stored bytes per byte |
|---|---|---|---|---|---|
| Frames | 8 MB | 16,600 | 1,970 | 940 | 1.01 |
| Events | 8 MB | 1,960 | 241 | 176 | 0.56 |
| Events | One write | 1,780 | 37 | | 1.16 |

```sh
./mvnw -q -pl modules/bench -am test -Dtest=RowCosts -Dsurefire.failIfNoSpecifiedTests=false
```

Flushes and compaction were timed on a busy machine. Sorting by key and cutting row groups takes 5 to 15% off a flush's rate.
A small flush is also [compacted](../../docs/upkeep.md#compaction), which takes about 0.6 cores for each 100 MB/s of events.

A query for one robot of 1,000 reads this share of a table's bytes, as the range over PyIceberg, Polars and Spark (`python -m measure.one_key events 8 50`, one run each).
Spark leaves its requests open-ended, so its link also carries what is in flight when it hangs up.

| Table | As flushed | Once upkeep has settled |
|---|---|---|
| Events, 8 MB/s | 6.2-6.6% | 1.7% |
| Frames, 20 MB/s | 2.9-3.2% | 1.9-2.0% |

The [journal](../decisions/file-layout.md#rewriting-frames) has the bill for rewriting the largest flushes too.

Compaction cut a PyIceberg scan of an hour's 7.2 million rows from 119 s to 5.9 s (0.1; `python -m measure.queries 3600`).

### Catching up

[Followers](../../docs/follow.md) read 64 uneven buckets from joined versions, as Arrow, through one warm node of 8 GB (`python -m measure.replay frames 40 40`, and `events 10 80`).
Node, store and client shared three cores of a busy machine. Ranges are over three passes.

| Followers | Frames, MB/s | Per node core | Events, MB/s | Per node core |
|---|---|---|---|---|
| One for each bucket | 323-362 | 347-385 | 137-147 | 113-129 |
| One that asks for each bucket in turn | 78 | 284 | 40 | 116 |
| One bucket alone | 30-34 | 122-139 | 13-14 | 34-36 |

A node reads ahead by its memory, so one of 2 GB gave about 100 MB/s of frames.

Frames from before an erasure came at 43-51 MB/s, or 7-9 on a node of 1 GB (`frames 10 45 8g 0.5 merged`, on four shared cores). Before the first row, a node may have to open most of the table's files.

### Partitions

On three real nodes of 2 GB, one write to 10,000 partitions was visible after 4.0 s, or 4.5 s with 203 columns. A steady 2,000 rows a second into 2,000 partitions made about 950 files a second.
Compaction kept up, and acknowledgements took under 2 s. With 200 columns it merged 250 a second, so the table's writers were slowed and waited up to 32 s.
No script repeats these runs; the [journal](../decisions/many-partitions.md#results) describes them.

## Commands that read and write files

`python -m measure.commands ARGUMENTS` times a command on one core, with its start, beside pyarrow or, for scans, Polars. Figures are CPU seconds, as the median and range of three runs in turn on a busy machine.

| Arguments: what, shape, rows a file, files | Input | Firth | Baseline | Firth at 55eaef32 |
|---|---|---|---|---|
| `write-parquet telemetry 1000000 2` | 95 MB | 4.7 (4.3 to 6.0) | 1.4 | 22.5 |
| `write-parquet wide 30000 2` | 48 MB | 4.1 (3.4 to 4.2) | 0.8 | 13.4 |
| `write-parquet orders 1000 1` | 0.1 MB | 1.4 (1.2 to 1.6) | 0.4 | 2.2 |
| `write-csv telemetry 1000000 2` | 227 MB | 5.5 (4.2 to 5.6) | 1.7 | 6.7 |
| `import-partitioned telemetry 1000000 3` | 143 MB | 6.8 (6.5 to 8.2) | 3.3 | 19.0 |
| `import-partitioned nested 200000 3` | 21 MB | 4.3 (4.0 to 4.5) | 1.5 | 9.2 |
| `import-copied telemetry 1000000 8` | 380 MB | 4.3 (3.8 to 4.6) | 2.9 | 6.6 |
| `import-copied remarks 100000 10` | 171 MB | 4.1 (3.3 to 4.2) | 1.7 | 4.6 |
| `scan-json telemetry 1000000 3` | 143 MB | 13.2 (10.2 to 13.6) | 4.4 | 26.7 |
| `scan-json orders 1000 1` | 0.1 MB | 2.0 (1.7 to 2.1) | 1.2 | 3.6 |
| `scan-count telemetry 1000000 3` | 143 MB | 3.5 (3.0 to 3.6) | 1.6 | 5.8 |

## Imports

`python -m measure.imports WHAT` times one worker on one core, with its start, and pyarrow 23 on the same files. Figures are MB of unzipped input per CPU second, as the median of three runs, with the range in brackets.

| `WHAT` | Input | Firth at c044bb0d | pyarrow | 0.2.0 (a6d0fe8) | Cores for 25 TB in 8 hours at c044bb0d, extrapolated |
|---|---|---|---|---|---|
| `csv` | 4.4 GB in ten columns | 140 (118 to 148) | 122 | 133 (120 to 147) | 7 |
| `csv-gzip` | 1.6 GB of those | 81 (77 to 88) | 79 | 79 (74 to 88) | 11 |
| `jsonl` | 4.5 GB of those | 113 (91 to 115) | 84 | 109 (107 to 119) | 8 |

c044bb0d has most of the fixes of 0.3.0. The two commits took turns, and pyarrow's figures are from the runs of c044bb0d. Four inputs ran at the same time, each with its own cluster on 8 vCPUs.
No figure includes the CPU of the nodes or the store, or the time of the commit.

CSV goes row by row, which is slower, if the table is partitioned, a cell holds JSON,
the text is not UTF-8, or a space follows each delimiter. A worker's JVM costs 1.5 to 3 CPU seconds to start (0.1). TLS and inputs on the store cost more, and are not measured.

An import of 100,000 files committed in 1.1 s (0.1; `python -m measure.imports commit`). Today's commit also lists each part's folder, and reads a manifest's header.

A commit that names 200,000 files takes 2.4 to 2.9 s on a store with 50-200 ms. With ten million files on the table's record, it takes 2.2 to 2.6 s if their names start with the date, and 3.7 to 4.4 s if they start with the robot
(`python -m measure.loaded_files by-date` and `by-robot`, one run each, on three cores of a shared machine). The second kind grows with the record.

### At S3's speeds

`python -m measure.hollow_import DIR PORT WORKERS FILES_EACH MB_EACH WRITE_SECONDS [--at-end]` imports [hollow files](../../docs/stand-in-store.md#what-it-speaks) through three nodes, beside a light stream.
The stand-in takes 3,500 writes and 5,500 reads a second, and copies at 80 MB/s. Nodes read only footers. Each figure is one run, on six cores of an overloaded machine, and each file was copied once.

| Last arguments | Import | Time | The stream's ack p99 |
|---|---|---|---|
| `200 931 134 240` | 25 TB, handed in as it is written | 46 s from the last file to the commit | 0.42 s |
| `2000 500 0.05 320 --at-end` | A million small files | 726 s in all, where the store's rate allows 571 s | 1.10 s, with the stand-in short of CPU |

## Followers

`python -m measure.follow` writes 20 MB/s into 16 buckets on two nodes, which share three cores of a busy machine with the store and the clients. These are the ranges of three turns. [Why writers' p99 sometimes rises](../decisions/following-live-rows.md#measured) is not known.

| Followers | From acknowledgement to follower, p99 | Acknowledgement, p99 | Nodes' cores |
|---|---|---|---|
| None | | 267 to 280 ms | 0.18 to 0.20 |
| At the owner | 14 to 20 ms | 269 to 394 ms | 0.23 to 0.25 |
| At another node | 16 to 32 ms | 270 to 311 ms | 0.28 to 0.30 |

## Kafka's consumers

`python -m measure.consumers`, with 16 buckets, a store at 50-200 ms, and all processes on three cores of a shared machine:

| Case | Result |
|---|---|
| `frames` of 8 kB, from Parquet as JSON | 218-280 MB/s per node core |
| `events` of 195 bytes, likewise | 55-60 MB/s per node core |
| `calm`, with a few writes a second | A row arrives within 17 ms of its ack, at p99 |
| `pause` of an owner | Rows flow again after 6.2-8.5 s with [the advised settings](../../docs/kafka.md#settings-for-failover) |
| `kill` | After 1.8-3.4 s |

## Clients and ways in

Python sends rows of 190 bytes at 58 to 68 MB/s per core in writes of 5,000 dicts, 13 to 15 in writes of 20 dicts, and 39 to 41 in Arrow batches of 20 ([three runs each on a busy machine](../decisions/python-writes-by-column.md)).

The figures below are of 0.1, and single runs on a busy machine.

| One client (`python -m measure.clients`) | CPU for a write of 4 kB | MB/s per core, in writes of 1 MB |
|---|---|---|
| Java, `RowWriter` | 6 µs | 1,270 |
| Java, maps | 13 µs | 825 |

One client's rate is at most its window over the time to an ack: 64 MiB in about 0.2 s. `withMaxInFlightBytes` widens Java's. A Flight stream's is 32 MiB.

| Two nodes' CPU for a write (`python -m measure.ways_in --way http`, or `flight`) | JSON over HTTP | Flight |
|---|---|---|
| 20 events, 3.8 kB | 219 µs | 177 µs |
| 200 events | 1.4 ms | 0.86 ms |
| One row of 8 MB | 102 ms | 46 ms |

Most of a small write's cost is the same whatever it holds, so send few and large ones. Arrow carries every column of a batch, null or not: leave unused columns out of a stream's schema.
