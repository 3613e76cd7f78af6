# Release 0.1 under faults

These are the runs of release 0.1 (78bd65b) and of the builds before it, as they were recorded then. "Now" means that release. Flow control, failure detection,
placement and commits have been rebuilt since, largely because of them. [The manual](../../docs/performance.md) has the current figures.

## The fault suite

`bin/fault-suite DIR` runs these, at 50-200 ms. Each figure is the worst case of a run at 210208a, and each run had an 8-vCPU AMD EPYC VM to itself.
The waits leave out the time for which the store or every node was down. **Every promise held in every run.** MinIO was one server in memory, behind a relay that adds the latency and is not in this repository.

| Workload | Faults | To be visible, s | Longest refusal, s | On MinIO: visible, refusal |
|---|---|---|---|---|
| `one-node` | 30 | 5.2 | 4.7 | 5.8, 3.8 |
| `second-failure` | 32 | 6.3 | 7.2 | 6.1, 7.6 |
| `cuts` | 18 | 6.9 | 6.5 | 6.2, 6.9 |
| `store` | 12 | 3.8 | 3.3 | |
| `rolling-restart` | 2 | 3.2 | 2.5 | 3.9, 2.4 |
| `many-nodes`, three runs | 20 | 6.7, 6.6, 6.9 | 5.4, 5.3, 5.9 | 7.5, 6.9 |
| `slow-link`, eight runs: the link drops to 1/3.6 of the need | 1 | 6.0 to 6.6, and once 9.3 | 3.1 to 4.6, and once 6.2 | 6.7, 4.5 |
| `overload`, on 8 vCPUs of a shared machine: 600 MB/s offered, 555 taken | | 2.5 | 0.7 | |

The aim for a refusal is 5 s. It is met when one node fails, and missed when a second fails during the recovery, when many do, and when a node is cut from its peers and clients, which takes about 4 s to notice.
In `many-nodes`, six cold JVMs take over at once and are short of CPU. These VMs' speed varies up to twofold. On slower ones, an earlier build took 10.2 s to be visible there, and 12.1 s on MinIO, and the same may happen still.

At cb8fe08, `one-node`, `cuts`, `store`, `many-nodes` and three runs of `slow-link` held every promise again, at worst with 8.1 s to be visible (`many-nodes`) and a refusal of 7.5 s (`cuts`). The simulation passed 100,000 seeds of 100,000 (`bin/simulate --seed 600000 --count 100000`).
At 210208a it caught the removal of each of 43 safeguards.

## The audit

Each row is one run, or the worse of two, of [the audit](../../audit/README.md), with four nodes, TLS, tokens, upkeep, imports and rebalancing, and the stand-in at 50-200 ms.
No run lost, doubled, altered or reordered a row. The waits leave out storms, and the time for which the store or every node was down.

| Where, and how | Commit, seed | To be visible | Longest wait | Promises |
|---|---|---|---|---|
| One VM, `--upkeep`, twice | 210208a and cb8fe08, 31 | 5.0 s | 7.4 s | Held |
| One VM, `--crowd` | 210208a, 32 | 5.3 s | 7.0 s | Held |
| One VM, `--flood`, twice | 210208a and cb8fe08, 22 | 7.2 s | 10.2 s | Held |
| One VM, `--cuts` | 210208a, 33 | **10.8 s** | 12.4 s | **Broke P1** in `split-and-store`, which cb8fe08 fixes |
| The same | cb8fe08, 33 | 6.2 s | 12.7 s | Held |
| The same | 24ce5c8, 33 | 6.6 s | 10.8 s | Held |
| The four cuts that include part of the store, but for `store-heartbeat` | cb8fe08, 35 | 5.9 s | **27.0 s** | **Broke P6** in `split-and-store`; 24ce5c8 changes the Java client for it |
| The same | 24ce5c8, 35 | 5.9 s | 14.7 s | Held |
| Separate VMs | 210208a, 34 | 5.1 s | 10.3 s | Held |
| The same | cb8fe08, 34 | 7.2 s | 7.8 s | Held |

A run has 9 to 13 faults, or 4 with seed 35, and the longer ones have 115,000 to 280,000 acknowledgements. One VM is 8 vCPUs. The separate VMs were four nodes and two store machines of 2 vCPUs each, and a client of 4.
Their faults were a pause of 30 s, a kill, a drain, a split of two nodes from two, a node cut from its peers, a node cut from each store machine, and power loss on one node and on all six machines.

**When two of four nodes lose part of the store, the 15 s has little to spare.** Java and Python writers have waited 12 to 15 s, and a seed does not fix which store process is cut, so one pass proves little. The likely cause is a lookup of the table, which hangs on such a node until the client gives up on it.
In cuts between nodes alone, no write waited over 10.3 s.

An earlier build once made a Python writer wait 16.6 s with `--flood` and seed 22, on a machine at a load of 50. [The cause](../decisions/audit.md#a-python-writers-166-s) is not known, and the seed has passed since, on quieter machines.

## An hour under faults

These runs are single ones, on a 32-vCPU AMD EPYC VM that was busy with other work. The store is the stand-in, at 50-200 ms.
`measure/soak_samples.py DIR` samples a run once a minute: resident memory, the heap after a full collection, object counts, and up to 20 tables' files and manifests.

**Promises and memory**, at commit `872073d`: four nodes of 1 GB, 300 polled tables, six imports, and a fault about every three minutes, all on six cores.

```sh
bin/firth bench workloads/soak.json --warm-up 60 --node-memory 1g
```

Every promise held through 19 faults, over 8,021,109 rows and 109,078 versions. The slowest write was acknowledged after 4.6 s, and the slowest was visible after 7.0 s.
No trickle table had over 64 live files in any version retained at minute 59, and no sampled table ever had over 13 manifests.

| Minute | 5 | 10 | 20 | 30 | 40 | 50 | 59 |
|---|---|---|---|---|---|---|---|
| Live heap of the node that was never stopped, MB | 49 | 51 | 58 | 64 | 75 | 75 | 81 |
| Its resident memory, MB | 364 | 428 | 426 | 483 | 526 | 482 | 499 |

Memory took about 40 minutes to level off, mostly because tables' histories grow until their cache reaches its budget of 22 MB. No node ever held over 590 MB.
Each sample's full collection lets the heap shrink: left alone, in a run of nine minutes, it reached its limit of 40%, and the largest node held 709 MB.

**For 100 minutes**, at commit `745505d` on four cores, the same workload had 31 faults, nine imports and 13 million rows. Memory was nearly flat, and not quite: the heap still gained about 0.1 MB a minute,
which has not been traced. No node held over 635 MB. No sampled trickle table had over 59 live files, and no sampled table over 14 manifests.

| Minute | 40 | 50 | 60 | 70 | 80 | 90 | 100 |
|---|---|---|---|---|---|---|---|
| Live heap of the node that was never stopped, MB | 81 | 78 | 81 | 83 | 84 | 85 | 84 |
| Its resident memory, MB | 516 | 538 | 537 | 550 | 553 | 558 | 603 |

**That run failed its check, and so does not count for the promises.** The check read every version at the end, when 18 tables' versions of the first 21 minutes had outlived the hour's grace and been collected.
It found no row lost, doubled or reordered. Around the 25 later faults, rows were visible within 6.7 s. The slowest write of all was acknowledged after 11.4 s.

**Garbage**, at commit `2ac99d4`: three nodes with `--grace 1m`, ten trickle tables, ten imports with a losing attempt each, and ten pauses and a kill in six minutes.

```sh
python -m measure.garbage /var/tmp/garbage 360 60
```

Nothing unreachable was left 245 s after the last write: an idle table's last compaction and expiry make garbage too, which then has its own grace period.
All 776 retained versions read in full, and no table had over 65 live files. The count of objects comes from a longer run, `2700 120`, at the earlier commit `4793db1`.
Each ten minutes adds a retained version and its files:

| Minute | 5 | 10 | 20 | 30 | 45 |
|---|---|---|---|---|---|
| Objects under `tables/` | 4,569 | 6,479 | 7,393 | 7,443 | 7,826 |

**Idle tables.** One node of 2 GB that owned 3,000 tables of 15 columns, each written once, used 0.09 cores and 125 MB of live heap while nothing was written or read.

## Moving buckets

Nodes take 12 MB/s into two tables of 32 buckets, one of which gets ten times the traffic. Six stock HTTP and Flight clients also write to every bucket of a third table. They never retry,
and choose among the nodes that were ready at a probe every 2 s. This is commit 68034db, on an 8-vCPU VM with no other work.

```sh
python -m measure.balance /var/tmp/balance
```

| Event | Busiest node over the mean: first 10 s | 10-60 s | Buckets moved after 20 s | Stock clients' writes | Their errors | Their longest wait |
|---|---|---|---|---|---|---|
| The load starts on three nodes | 1.26 | 1.00-1.03 | 0 | 1,314 | 0 | 1.4 s |
| A fourth joins, and ends with 25% of the bytes | 1.14 | 1.13-1.16 | 0 | 1,328 | 0 | 1.9 s |
| All four are restarted in turn (timed from 5 s after the last) | 1.21 | 1.10-1.19 | 0 | 2,414 | 0 | 1.9 s |

Every promise held. In the [fault suite](#the-fault-suite)'s rolling restarts, the Java client waited up to 2.5 s. The aim of 3 s is missed on [a full machine](figures-0.1-speed.md#the-whole-fleet). `BalanceTest` requires the same limits of a simulated cluster that grows from three nodes to six.
