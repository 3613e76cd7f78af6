# Release 0.1 on large clusters

These are the runs of release 0.1 (78bd65b) and of the builds before it, as they were recorded then. "Now" means that release. Flow control, failure detection,
placement and commits have been rebuilt since, largely because of them. [The manual](../../docs/performance.md) has the current figures.

## Large clusters

The largest real cluster so far had 357 machines, 200 of them nodes. 1,000 nodes have run only in the simulation. No figure here is extrapolated.

### On separate machines

Each machine is a VM with 2 vCPUs and 8 GB, or 1 and 4 GB where that is said. Its network is a tunnel that runs on those same cores: at 80 MB/s, a node's
process took 0.2 cores and its machine 1.0 to 1.3. So these runs say nothing about MB/s per core. The store is the stand-in at 50-200 ms.
Each run was made once, with `firth bench W.json --url URL` sharded over the client machines, and faults inflicted from outside.

#### Catching up

Four nodes, three store machines and two client machines took 95 MB/s from 3,300 clients, with the rows of `fleet`. One bucket took 49 MB/s, and its owner was paused for 30 s.
Each figure is one run's slowest acknowledgement, and in brackets its longest wait to be visible, in seconds. No run lost, doubled, altered or reordered a row.

| The nodes | At 745505d | With the waiting room |
|---|---|---|
| Two cores, on fast machines | 6.9 (5.5) | |
| Two cores, on slower machines | **27.3** (6.5) | 11.5 (4.6) at fd6716e |
| One of the two taken by a busy loop | **22.9** (9.0), **19.9** (5.4) | 9.2 (8.8) and 10.7 (5.9) at d3aa4d1, 11.4 (5.5) at bc54a28, 9.4 (6.9) at 93087af |
| The same, while the host also took a third of a core from the heir | **43.0 (15.8)** | **46.4 (11.3)** at fd6716e |

With the busy loop and a bucket of 60 MB/s, five of six runs broke the 15 s; see the [journal](../decisions/overload.md#catching-up-after-a-handoff).

Waiting costs CPU in a flood that lasts, since every write is then copied to the heap. On 6 vCPUs, the nodes of `faults/overload` took 3.0 and 3.0 cores for 446 and 461 MB/s at fd6716e,
and 1.9 and 1.9 for 458 and 460 MB/s at 745505d. The largest held 898 MB against 787, and quiet tables' slowest write took 0.8 s against 0.5.

#### Up to 48 nodes, at a5ca01d

**A sixth of the fleet load: P1 to P5 held, and 0.07% of the writes waited past 15 s.** 12 nodes, 14 store machines and 14 client machines took 250 MB/s from 6,667 clients, for 180 s after a 90 s warm-up.
`frames` and `events` had one table of 32 buckets each, so the busiest bucket took 49 MB/s, as in the whole fleet. `tail` had 48 tables. Every 50 s, 33 workers began an import of 7.5 GB, whose planner crashed after 32 reports.
No write was shed or given up, rows were visible within 6.9 s, and 64 million were checked.

| Fault | Slowest acknowledgement |
|---|---|
| The hot owner paused for 30 s | **22.9 s; 3,237 writes waited over 15 s**, all to the busiest table |
| A node cut from the store for 20 s | 9.9 s |
| A node cut from its peers for 20 s. It stayed a member. | 4.3 s |
| A node destroyed | 5.2 s |
| In a 50 s run of its own, on 11 nodes and with no import: the owner of the busiest `tail` table cut from its peers for 20 s, and frozen. Every promise held. | 8.1 s |

After the pause, no bucket was silent for over 6.2 s, but the heir turned writes away for 26 s because it was behind. [Catching up](#catching-up) has later runs of that fault. The imports took 37, 50, 23 and **86 s**. The last one ran when the node was destroyed.
The likely cause is that a worker of that build waited a minute for the answer to its report. It now leaves a silent node after about 3 s, which has not been tried on these machines.

**Many tables: every promise held.** 48 nodes, two to a machine, had 1,152 tables of 4 buckets and took 0.5 MB/s each, with 8 store machines and 7 client machines. The run was 150 s after a 40 s warm-up, and
5 nodes were killed at once at 83 s. The slowest acknowledgement took 6.6 s (p99 0.61 s), and the slowest write was visible after 6.7 s. Store requests were sampled for 15 s at a time, and include those that the readers' polls cause.

| When | Store requests per node | Against the 167/s of 8 nodes, below |
|---|---|---|
| In the warm-up | 240/s | 1.44 times |
| Steady, from 50 to 80 s | **171/s** | 1.02 times |
| Just after the kills, on the 43 left | 246/s | 1.47 times |
| Steady again, with 27 tables a node | 197/s | 1.18 times |
| While about 1,000 compactions ran, as the tables were all of one age | 300/s | Not compared |

#### Up to 200 nodes, at earlier commits

These runs came before changes to backpressure, forwarding and the check for unreachable nodes, and have not been repeated at their size.

**The fleet load: P1 to P5 held, and 0.02% of the writes waited past 15 s.** `workloads/fleet.json` ran for 300 s after a 90 s warm-up, on
70 nodes, 64 store machines and 42 client machines, with stock readers. Every 50 s, 200 workers began an import of 45 GB, whose planner crashed after 199 reports.
The hot owner was paused for 30 s, one node was cut off from the store and another from its peers for 20 s each, and a fourth was destroyed.

| Figure | Result | Limit or aim |
|---|---|---|
| Acknowledged | 1,499 MB/s, 149,700 writes/s, none shed or given up | 1,500 MB/s |
| Acknowledged to visible | p50 1.9 s, p99 3.6 s, max 8.1 s | 10 s |
| Longest time that a bucket acknowledged nothing | 11.9 s | 15 s |
| Acknowledgement | p50 0.22 s, p99 1.1 s, **max 31.9 s; 8,759 writes waited over 15 s** | 15 s |
| The six imports | 0.99, 1.19, 1.14, 1.49, **0.53 and 0.55** GB/s; 270 GB in 332 s is **0.81 GB/s** | 0.9 GB/s |
| Rows checked | 594 million, in 58,151 versions | All |

The long waits came twice. After the pause, the heir of the busiest bucket (50 MB/s) took up to 69 MB/s, and the waits lasted for 40 s.
The cut between nodes delayed one table's writes for up to 25 s. The two slow imports were those that ran after the node was destroyed.

**One table.** It has the columns of the fleet's `frames`, writes of 4 to 12 rows and 5 to 8 even buckets a node. The timed part was 25 to 40 s, after a warm-up.
These are offered rates, and only the last row found a limit.

| Nodes | Offered to each | Acknowledged | Acknowledgement, p99 and max | To visible, p99 and max | Store requests per node | Verdict |
|---|---|---|---|---|---|---|
| 4 | 30 MB/s | 120 MB/s | 0.30 s, 0.5 s | 3.2 s, 3.4 s | 42/s | Every promise held |
| 16 | 30 MB/s | 480 MB/s | 0.30 s, 0.6 s | 3.1 s, 3.4 s | 47/s | Every promise held |
| 16 | 80 MB/s | 1,280 MB/s | 0.51 s, 1.3 s | 3.3 s, 3.7 s | 48/s | Every promise held |
| 96 | 53 MB/s | **5,052 MB/s** | 0.46 s, 5.3 s | 3.3 s, 4.1 s | 48/s | Every promise held |
| 200, of which 157 have one core | 30 MB/s | **About 3,200 MB/s** | | Rows waited 15 s | 90/s | **Overloaded**; stopped, and not checked |

The 96 nodes had 100 store machines and 90 client machines, nearly all of the clients with one core. In the last row, nodes had rejoined 59 times when it was sampled, and half the writes were
forwarded. 200 two-core nodes have not been tried. An earlier build took 1,919 MB/s on 64 nodes, at 30 MB/s each, with every promise held.

**Many tables.** Each node has 24 tables of 4 buckets and takes 0.5 MB/s. Store requests include those that the readers' polls cause.

| Nodes | Tables | Fault | Store requests per node | Acknowledgement, p99 and max | To visible, p99 and max | Verdict |
|---|---|---|---|---|---|---|
| 8 | 192 | None | 167/s | 0.31 s, 0.6 s | 4.3 s, 4.8 s | Every promise held |
| 125, of which 70 have one core | 3,000 | 13 nodes killed at once, in the warm-up | **316/s**, on the 112 left | **At least 642 writes gave up after 90 s** | Nodes logged up to 10.3 s | **Time limits broken**; not checked |

The takeovers ended within 3.5 s. The stalls began half a minute later, when six live one-core nodes stopped taking new connections, and that build did not replace such a node.
Past 256 machines, these VMs' tunnel may take seconds to open a link that has been idle for 30 s, which may have a part in it. The requests were sampled for 4 s
during the warm-up, 27 s after the kills: puts were 53 a second at both sizes, and reads rose from 114 to 262. That is 1.9 times the requests, against an aim of 1.5.
A node reads a small table's head and one of its records when it first forwards to it, so the rate is highest at the start. That build read every bucket's record.

### Losing the store's machines

One to three nodes took 5 or 10 MB/s and an import. The stand-in rows are from an earlier build. Waits include the store's outage. MinIO was `RELEASE.2025-01-20`, [set up for Firth](../../docs/stores.md#minio).

| Store | Fault | Result |
|---|---|---|
| 3 stand-ins | Power loss on all nodes, and 24 s later on all nodes and stores, with unsynced writes dropped | Nothing lost, doubled or reordered. Waits reached 20.5 s. |
| 3 stand-ins | One returns with an empty disk | It refuses to serve, and exits |
| 4 MinIO machines | One destroyed, in two runs | Nothing lost, doubled or reordered. Waits reached 56 s and 42 s, of which MinIO's own stall is up to 30 s. |
| The same, with MinIO's default socket timeout | One destroyed | MinIO kept a log segment locked for 10 minutes, and that node's buckets and last rows waited for it |

### In the simulation

This is the production protocol code on a simulated clock and a 50-200 ms store. CPU, bandwidth and connections cost nothing
there, so it shows request counts and the protocol's own waits, and no throughput. Each row is one seed. All nodes start at
the same instant, and each bucket gets a write every 2 s on average. Requests are counted for 30 s, and then a tenth of
the nodes crash together. The simulation's checks of the invariants, the 10 s and the 15 s passed in every row.

| Nodes | Tables × buckets | All joined | Store requests per node | The dead leave the roster | Slowest acknowledgement | Slowest to be visible |
|---|---|---|---|---|---|---|
| 8 | 24 × 4 | 1.7 s | 42.5/s | no crash | | |
| 300 | 900 × 4 | 1.7 s | 43.2/s | 4.9 s | 5.7 s | 4.3 s |
| 1,000 | 3,000 × 4 | 1.8 s | 43.4/s | 6.6 s | 6.0 s | 5.1 s |
| 256 | 1 × 256 | 1.7 s | 27.1/s | 5.1 s | 6.0 s | 2.9 s |
| 1,000 | 1 × 1,000 | 1.8 s | 26.8/s | 7.1 s | 4.7 s | 3.9 s |

Of each node's requests, 23.5 a second are membership: 2.5 heartbeats, 20 reads of its neighbours and one of the roster. These rows lack the two reads a second of its bell.
The two single tables had no commit conflict. Losing many nodes at once takes longer than losing one, because an heir
may hand a bucket to a node whose death it has not seen.

```sh
JAVA_TOOL_OPTIONS=-Xmx14g ./mvnw -q -pl modules/sim -am test -Dtest=LargeClusterTest \
  -Dfirth.sim.nodes=1000 -Dsurefire.failIfNoSpecifiedTests=false    # about 20 minutes
```

### As processes on one machine

One run, at 10 MB/s from 400 clients, on a 32-vCPU VM that was overloaded with other work (load average 50 to 100).
The waits include that starvation. Every promise held.

| Cluster | Fault | Slowest acknowledgement | Slowest to be visible |
|---|---|---|---|
| 24 nodes, 3 stand-in processes, 72 tables | 8 nodes killed at once | 9.1 s | 6.4 s |

The command is `bin/firth bench workloads/many-nodes.json --warm-up 15 --store-processes 3 --node-jvm-flag=-XX:TieredStopAtLevel=1`.

### What still grows with the cluster

| Cost | Grows with |
|---|---|
| Each node downloads the whole roster when it changes, and goes through it to place a bucket | Nodes |
| Each node downloads the list of table names when it changes, and goes through it twice a minute | Tables |
| A committer takes an offer from each of its table's owners on every tick | The table's buckets, at most 1,024 |
| One node collects the unused write IDs of all, every 10 minutes and after takeovers | Nodes and buckets |
| On the stand-in, listing a dead node's log or a table's data files asks every process | Store processes |
