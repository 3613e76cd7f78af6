# `fleet` and `fleet-gateways` against 0.5.0, once robots stopped dialling

Is the [regression](fleet-kill-beside-0.5.md) gone, and are the goals of 1.3 and 1.4 times 0.5.0's MB/s for each node core met? **The regression is gone, and both goals are missed.** `fleet` takes 1.04 times as much. `fleet-gateways` takes the same, and still breaks the 15 s in both builds.

## Method

Release 0.5.0 (5f417af8) and the new build took turns on a fresh VM of 32 vCPUs (AMD EPYC) that ran nothing else. About 110 GB were first written to `/dev/shm` and removed. No run was left out.

    bin/firth bench workloads/NAME.json --report report.json                  # 0.5.0
    bin/firth bench workloads/NAME.json --quick-store --report report.json    # the new build

Each build ran its own clients, store and checks. Two differences in those favour the new build: its readers wait for the next version where 0.5.0's poll, and its clients have the JVM's own trap limits. So the gain is not all that of [the changes made for CPU](../decisions/cpu-after-cells.md). The nodes' metrics were read three times in each run.

The host's wait is how long the VM waited for its host's CPUs, summed over a whole run.

## `fleet`, at 716d6c1d

Every promise held in all six runs. No bucket moved.

| Run | Build | Counts | Host's wait | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Connections | Puts, gets a second | Cores: clients, store |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | **No** | 118 s | 1,484 | 13.20 | 112.4 | 0.67, 3.91, 8.28 s | 40,000 | 810, 2,049 | 10.7, 3.7 |
| 2 | New | Yes | 19 s | 1,502 | 12.95 | 116.0 | 0.35, 1.07, 1.83 s | 45,994 | 879, 751 | 10.1, 3.3 |
| 3 | 0.5.0 | Yes | 2 s | 1,499 | 12.98 | 115.4 | 0.29, 1.42, 2.56 s | 44,042 | 801, 2,062 | 10.6, 3.5 |
| 4 | New | Yes | 2 s | 1,499 | 12.45 | 120.4 | 0.28, 0.71, 1.22 s | 47,230 | 880, 752 | 9.9, 3.1 |
| 5 | 0.5.0 | Yes | 2 s | 1,501 | 12.77 | 117.5 | 0.28, 0.94, 1.62 s | 40,000 | 802, 2,055 | 10.4, 3.4 |
| 6 | New | **No** | 394 s | 1,477 | 11.76 | 125.6 | 0.67, 2.53, 5.73 s | 45,550 | 890, 639 | 9.2, 3.3 |
| Median | 0.5.0 | | | 1,499 | 12.98 | 115.4 | 0.29, 1.42, 2.56 s | 40,000 | 802, 2,055 | 10.6, 3.5 |
| Median | New | | | 1,499 | 12.45 | 120.4 | 0.35, 1.07, 1.83 s | 45,994 | 880, 751 | 9.9, 3.3 |

- **Run 6 flatters the new build.** Its host was busy, and a machine that falls behind sends more writes in each packet. The runs that count give 116 and 120 against 115 and 118, which overlap.
- **The `io` threads took 0.07 to 0.08 cores,** against 0.22 to 0.25 in 0.5.0 and 0.34 to 0.42 before. The store's threads took 1.5 to 1.65 against 1.75. The others are level.
- Robots still hold 15% more connections than they need, and there are 10% more puts.

## `fleet-gateways`, at 716d6c1d

One run each, after those above. Neither counts. Both broke the 15 s, and neither shed a write.

| Build | Host's wait | MB/s of 1,500 | Node cores | MB/s per core | Ack: median, p99, longest | Longest to be visible | Nodes' cores: `protocol`, `bulk`, `stream`, collector, `background` | Cores: clients, machine |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 58 s | 1,305 | 14.95 | 87.3 | 2.07, 10.3, **22.1 s** | 5.5 s | 3.62, 3.34, 2.34, 1.33, 0.99 | 9.6, 28.1 |
| New | 1 s | 1,317 | 15.02 | 87.7 | 1.14, 8.7, **25.6 s** | 8.3 s | 3.69, 3.38, 2.60, 1.95, 0.21 | 9.0, 27.3 |

The new build had the quieter host, and put its merges off, so it may be a little worse. It moved 333 buckets, and ended with 57,888 connections.

It kept up until the import began, with waits of about 4 s, and never caught up after that. Each protocol thread ran for 60% of the time and waited for a core for 18%. The machine had four cores idle on average. **The largest cost that a calm node does not have is the collector's 1.95 cores.** Of those, 1.34 are in pauses, which with two threads stop each node for about a tenth of the time. Coordinators' rows wait on the heap, which is the likely cause.

## An earlier turn, at d5d8be51

This was on another such VM, whose host was very busy at first. The build still dialled for stray writes, and its clients had G1.

| Workload | Build | Host's wait | Promises | Counts | MB/s | MB/s per core | Ack p99, longest | Connections |
|---|---|---|---|---|---|---|---|---|
| `fleet-gateways` | 0.5.0 | 1,123 s | **Broke** | No | 842 | 74.0 | 35.7, 56.9 s | 40,813 |
| | New | 292 s | **Broke** | No | 786 | 61.3 | 30.7, 48.9 s | 59,631 |
| `fleet` | 0.5.0 | 238 s | Held | No | 1,419 | 109.0 | 5.6, 12.6 s | 40,022 |
| | New | 95 s | Held | No | 1,395 | 105.7 | 6.2, 14.3 s | 49,988 |
| `fleet` | 0.5.0 | 12 s | Held | Yes | 1,500 | 116.9 | 0.67, 1.2 s | 40,000 |
| | New | 6 s | Held | Yes | 1,492 | 107.9 | 1.20, 2.2 s | 60,000 |

## Not measured

`fleet-gateways` was not run three times in turn. `two-tables`, Kafka's producers, and a mix of small rows and gateways were not timed.
