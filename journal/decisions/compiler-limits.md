# The compiler's limits, and what else a profile offers

Nodes of 16 cores or more have since been given [the JVM's own trap limits](even-flushes.md#trap-limits).

## The problem

`fleet` takes about 114 MB/s for each node core, and the goal is 1.3 times that. The flags in `bin/jvm.options` were chosen for cold, small nodes and for first takeovers. On a warm node, the JVM's own limits on inlining and traps had saved 8 to 11%, not counting the compiler. Is there a setting that wins on both?

**None was found, so nodes keep their flags, and the goal is missed.** Bench's clients now have the JVM's own trap limits, and merges are about a tenth faster.

## The settings

| Name | Flags |
|---|---|
| Traps | The JVM's own: `PerMethodTrapLimit=100`, `PerBytecodeTrapLimit=4`. Nodes have 0 for both. |
| One trap | 1 for both |
| Inlining | The JVM's own four limits |
| Late | The JVM's own thresholds for the optimising compiler |

Each table below is of whole benches that ran at the same time on an idle 32-core machine, with `--quick-store` and no import, at 12a8c8a3. Every process of a bench had its flags. Each figure is from one run.

**A large node.** An eighth of `fleet` on one node, from 45 to 60 s after the load began. The settings took two rounds, so each is given against the unchanged run of its round, in which the node took 1.21 and 1.29 cores.

| Setting | Node | Its compilers, cores | Clients |
|---|---|---|---|
| Unchanged | | 0.06, 0.05 | |
| Traps | **-5%** | 0.06 | **-12%** |
| One trap | -4% | 0.05 | -12% |
| Traps, late | -5% | 0.05 | -12% |
| Traps, inlining | +2% | 0.14 | -13% |
| Traps, inlining, late | -2% | 0.13 | -13% |

On a tenth of `fleet-gateways` with two nodes, traps saved 5% of the nodes and 11% of the clients. All three together cost the nodes 7% more.

**Small nodes.** Three that were told of two cores took 23 MB/s of `fleet-gateways` each. The figures are for all three. Merges began at different moments, so they are left out of the last two columns.

| Setting | CPU seconds until the warm-up's end | Cores 60 to 90 s after the load began | Of which the compilers |
|---|---|---|---|
| Unchanged | 114 | 1.11 | 0.12 |
| Traps | 112 | 1.21 | 0.19 |
| One trap | 115 | 1.11 | 0.15 |
| Late | 92 | 1.26 | 0.18 |
| Traps, late | 91 | 1.24 | 0.17 |
| Traps, inlining | **185** | **1.58** | 0.51 |
| No optimising compiler | 66 | 1.39 | 0 |

**A cold takeover.** Six nodes on eight cores had the load of `faults/many-nodes`. Two were killed, and then all of them, twice. Every promise held.

| Setting | Longest to be visible | Longest refusal |
|---|---|---|
| Unchanged | 7.6 s | 9.3 s |
| Traps | 7.4 s | 9.3 s |
| Traps, late | 9.9 s | 10.8 s |
| Traps, inlining, late | 9.4 s | 13.1 s |

So more inlining and late compiling both lose, and only traps were left.

## Traps under the whole load

These ran one at a time on such a machine, with `--quick-store`. The runs with traps also had the rule for connections that is described below. **None counts, as the machine was full.**

| Workload | Commit | Traps | MB/s | MB/s per core | Ack p99, longest | Cores: clients, nodes, their optimising compilers | The VM's wait for its host |
|---|---|---|---|---|---|---|---|
| `fleet-kill` | 7a2560df | No | 1,088 | 86 | 17.5, **34.5 s** | 14.3, 12.6, 0.87 | 11 s |
| | | Yes | 1,437 | 103 | 9.7, **20.9 s** | 11.1, 14.0, 1.30 | 37 s |
| | | No | 1,271 | 102 | 11.0, **20.2 s** | 12.9, 12.5, 0.85 | 14 s |
| | | Yes | 1,170 | 88 | 18.7, **27.6 s** | 13.1, 13.3, 1.22 | 2 s |
| `fleet` | c475739e, with joined runs | No | **1,209** | 99 | 18.7, **32.9 s** | 15.1, 12.2, 0.55 | 19 s |
| | | Yes | 1,503 | 104 | 1.6, 4.3 s | 10.3, 14.5, 0.83 | 2 s |
| `fleet-kill` | The same | No | 1,111 | 88 | 14.3, **23.8 s** | 14.1, 12.6, 0.93 | 14 s |

Only the `fleet` with traps kept every promise. The other `fleet` was the first run on its machine, with a busier host, so that pair proves little. In the runs that fell behind, the clients took 13 to 15 cores.

With traps the nodes' compilers took 0.3 to 0.4 cores more, which is over half of what 5% would save. [An earlier trial](../runs/fleet-kill.md) found takeovers slower with them, and these runs are too scattered to overturn it. So nodes keep limits of zero.

The client is a library, and runs under the flags of the program that uses it. Bench's load processes had a node's limits only because they share `jvm.options`. They now have the JVM's own. That changes no node, but leaves the nodes more of the machine, so allow for it when comparing with older figures. This mix, of clients with traps and nodes without, has not been run at full size.

**Some quiet tables stopped committing after the kill.** Four of the five runs of `fleet-kill` took two minutes longer to end. In the two whose findings were kept, bench reported acknowledged writes as lost. In one with logs, such a table's commits were still late two minutes after the kill. The simulation then showed a stall of that kind, in which rows stay in the logs: a new sole owner offered its flushes only to itself, while the old one held a move's tail. 81f2cb36 fixes that. These runs were not repeated with the fix.

The AOT cache was not tried again. It gained nothing [for imports](class-archive.md) or [when trained on a recovery](cold-start.md).

## The `io` threads

They take 0.34 to 0.45 cores in the runs above, against 0.2 in 0.5.0. In a profile of a thirtieth of `fleet` on six nodes, their time went to catalog requests, and to accepting and upgrading connections. No step stood out. Clients end with 54,000 to 60,000 connections, against 43,000, which is the likely cause.

We guessed that a young client connects to owners that reach 3% of its few writes by chance. So we had it ask for 3% *plus* one and a half writes, in place of the larger of the two. **It gained nothing:** 60,000 connections against 57,000 in `fleet`, and 0.45 cores against 0.39. But 60,000 is the limit of bench's four processes, so robots want more connections than that under either rule. Why they do was not traced. The rule is unchanged.

## Merges

A merge moved one run of consecutive offsets at a time, and a gateway's write has a row or two of each key. It now joins a key's runs for as long as no other input has a row between them. The rows and their order are the same.

Old and new merged 24 flushes of events at the same time, on four busy cores.

| MB/s per core | Before | After |
|---|---|---|
| `fleet-gateways`, twice | 87, 118 | 97, 137 |
| `fleet` | 119 | 135 |

## What is left

Profiles were flat. These are per cent of the nodes' samples, for a sixteenth of `fleet` on two nodes and a 24th of `fleet-gateways` on three.

| | `fleet` | `fleet-gateways` |
|---|---|---|
| Sending acks, and reading sockets, in the kernel | 15 | 5 |
| Sending to the store, in the kernel | 8 | 4 |
| The compilers | 11 | 19 |
| zstd in flushes | 7 | 3 |
| Copying into the log, and into the finished file | 4 | 2 |
| Reading JSON, of which no caller has over 0.4 with gateways | 2 | 2 |

Long values that do not shrink are already sampled and stored as they are. Nothing in Parquet, JSON or the store's client would give more than a few per cent, so none was changed. A third more for each core needs fewer system calls for each write, or fewer messages and store requests on each node.
