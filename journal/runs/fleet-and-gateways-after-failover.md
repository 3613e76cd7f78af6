# `fleet` and gateways after the work on failover

**`fleet` kept every promise in three runs, of which two count. Those took 7% less for each core than 0.3.0.**
Steady gateways take under half the CPU that they did. Of the twelve new runs of `burst` and `pause`, eleven have no verdict, because my time limit ended them during their check.

## Method

There were two series, each on a fresh virtual machine of 32 AMD EPYC vCPUs that ran the nodes, the store and the clients, and nothing else. Its host had other tenants.
Release 0.3.0 (4b9a68b3) and a candidate ran in turn, three times each. "Host wait" is how long the vCPUs waited for the host's CPUs during the whole command.

## `fleet`, at 75da0b82

`bin/firth bench workloads/fleet.json --report r.json --logs logs`. Handovers are the lines with "Handed over" in the nodes' logs.
This build is older than d97f813c, which gets round a slow part of the store. `fleet` was not run here with that change; the gateways below were.

| Build | Host wait, s | Promises | Counts | MB/s | Node cores | MB/s per core | Client cores | Ack p50, p99, max, s | Visible p99, max, s | Puts, gets a second | Most owners | Handovers | Busiest threads, cores |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 33 | **broken** | no | 1,416 | 13.57 | 104.3 | 12.40 | 1.46, 8.28, **16.04** | 4.0, 5.5 | 814, 1,683 | | 56 | stream 3.09 |
| 75da0b82 | 4 | held | no | 1,444 | 14.95 | 96.5 | 11.41 | 0.80, 3.72, 8.03 | 3.7, 5.4 | 802, 2,108 | 6 | 12 | bulk 3.34 |
| 0.3.0 | 0.7 | held | yes | 1,501 | 11.94 | 125.7 | 11.31 | 0.27, 1.90, 3.97 | 3.5, 5.1 | 779, 1,628 | | 0 | stream 3.63 |
| 75da0b82 | 0.5 | held | yes | 1,500 | 12.66 | 118.5 | 10.58 | 0.28, 0.56, 1.03 | 3.6, 4.7 | 797, 1,922 | 6 | 0 | stream 3.39 |
| 0.3.0 | 0.9 | held | yes | 1,499 | 11.68 | 128.3 | 11.12 | 0.26, 1.33, 2.24 | 3.5, 5.0 | 774, 1,612 | | 0 | stream 3.59 |
| 75da0b82 | 3 | held | yes | 1,499 | 12.75 | 117.6 | 10.51 | 0.28, 0.79, 1.79 | 3.5, 4.8 | 795, 1,963 | 6 | 0 | stream 3.35 |

In each build's first run, the nodes waited longer for a free core than they ran. In 0.3.0's, the generator was also 0.63 s late, and bench listed four violations. Only the first was kept: a write that waited 15.09 s.
The host withheld more CPU from that run than from the candidate's, so the pair does not show that the candidate bears starvation better.

Buckets moved only in those two runs. Whether the moves added to the backlog or only followed it was not examined.

The runs that count take 0.9 more cores than 0.3.0's, and a fifth more gets. Background work, where merges run, is 0.74 and 0.89 cores. It was about 0.1 in [earlier runs of 0.3.0](fleet-after-sorted-files.md), where the gap was 13%.

The import starts at 8 s. In its two calm runs, 0.3.0 fell to 873 and 944 MB in the second at 12 s, where the candidate took 1,460 and 1,410.

## Gateways, at c8d530bd

Four workloads ran side by side, each as `taskset -c CORES timeout 110 bin/firth bench W.json` on eight cores of its own.
"Forced" is the file in `workloads/gateways/`, which 0.3.0 lacks. "Default" is the same load with seed 77, and without `min_owners` or the settings for resends.
The candidate spread the table over all nodes either way: four, or two in `bytes`. Host waits were 1, 0.4 and 6 s for 0.3.0, and 31, 12 and 3 s for the candidate's two sets together.

| Workload | Build | Promises | Counts | MB/s | Node cores | MB/s per core | Protocol cores | Client cores | Ack p50, p99, max, s | Visible, max, s | Puts, gets a second |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `steady`, default | 0.3.0 | held | yes | 9.8 | 2.73 | 3.6 | 2.07 | 0.62 | 0.90, 1.33, 2.10 | 2.4 | 28, 25 |
| | | held | yes | 10.1 | 2.36 | 4.3 | 1.74 | 0.55 | 0.82, 1.24, 1.62 | 2.4 | 29, 28 |
| | | held | yes | 10.1 | 2.72 | 3.7 | 2.08 | 0.63 | 0.88, 1.32, 2.03 | 2.4 | 28, 26 |
| `steady`, default | c8d530bd | held | yes | 10.0 | 1.17 | 8.6 | 0.54 | 0.38 | 0.26, 0.31, 0.42 | 2.5 | 83, 100 |
| | | held | yes | 10.0 | 1.19 | 8.4 | 0.57 | 0.42 | 0.25, 0.31, 0.40 | 2.5 | 83, 88 |
| | | held | yes | 10.0 | 1.35 | 7.4 | 0.51 | 0.39 | 0.25, 0.32, 0.43 | 2.5 | 83, 127 |
| `steady`, forced | c8d530bd | held | yes | 10.0 | 1.34 | 7.5 | 0.63 | 0.45 | 0.26, 0.48, 0.81 | 2.6 | 83, 88 |
| | | held | yes | 10.0 | 1.11 | 9.1 | 0.51 | 0.37 | 0.26, 0.48, 0.86 | 2.5 | 83, 87 |
| | | held | yes | 10.0 | 1.34 | 7.5 | 0.53 | 0.39 | 0.26, 0.47, 0.83 | 2.6 | 83, 130 |
| `bytes`, default | 0.3.0 | **broken** | no | 114 | 0.83 | 137 | 0.38 | 0.52 | 22.1, 31.5, 32.5 | 2.5 | 22, 24 |
| | | **broken** | no | 110 | 0.70 | 157 | 0.30 | 0.49 | 19.9, 28.5, 29.2 | 2.6 | 21, 18 |
| | | **broken** | no | 113 | 0.78 | 145 | 0.34 | 0.56 | 19.2, 28.7, 29.7 | 2.7 | 21, 18 |
| `bytes`, default | c8d530bd | held | yes | 250 | 1.08 | 231 | 0.36 | 0.52 | 0.25, 0.33, 0.37 | 2.5 | 50, 49 |
| | | held | yes | 250 | 1.18 | 211 | 0.40 | 0.56 | 0.25, 0.33, 0.45 | 2.4 | 50, 49 |
| | | held | yes | 250 | 1.09 | 229 | 0.37 | 0.52 | 0.25, 0.33, 0.37 | 2.4 | 51, 49 |
| `bytes`, forced | c8d530bd | held | yes | 251 | 1.24 | 204 | 0.43 | 0.61 | 0.25, 0.51, 0.87 | 2.5 | 50, 49 |
| | | held | yes | 249 | 1.05 | 238 | 0.36 | 0.51 | 0.25, 0.53, 0.88 | 2.5 | 50, 50 |
| | | held | yes | 251 | 1.09 | 231 | 0.37 | 0.52 | 0.25, 0.56, 0.87 | 2.5 | 51, 49 |
| `pause`, forced, third run | c8d530bd | held | yes | 8.2 | 1.05 | 7.8 | 0.38 | 0.32 | 0.24, 4.25, 5.79 | 4.7 | 81, 133 |

In `bytes`, 0.3.0 kept over 5,000 writes waiting past 15 s in each run, and 629, 384 and 180 were shed or given up. The candidate's gain has a price: `steady` makes three times the puts.

### The runs that the time limit ended

The limit of 110 s was meant to cut 0.3.0's collapses short, and was too tight. The candidate finished each load and began its check at about 48 s, after 30 s of warm-up, but only one check ended in time.
So the others have only their progress lines, and **their promises were not checked**. No run of 0.3.0 reached its check.

| Workload | Build | MB acknowledged by 45 s, with the warm-up | MB/s from 30 to 40 s, of 8.2 offered |
|---|---|---|---|
| `burst`, default | 0.3.0 | 301, 314, 292 | 2.8, 2.9, 2.8 |
| `burst`, default | c8d530bd | 554, 554, 554 | 8.2, 8.2, 8.2 |
| `burst`, forced | c8d530bd | 554, 553, 553 | 8.2, 8.2, 8.2 |
| `pause`, default | 0.3.0 | 257, 236, 220 | 2.8, 2.3, 2.2 |
| `pause`, default | c8d530bd | 460, 472, 472 | 8.2, 8.2, 8.1 |
| `pause`, forced, first two runs | c8d530bd | 455, 452 | 8.2, 8.3 |

In three of those five runs of `pause`, only 21 to 29 MB of 41 were acknowledged from 40 to 45 s. The paused node had returned at 35 s. Buckets moving back to it are my guess, which I did not check.

## Not run

There was no time for `small-events`, `gateways/overload`, or repeats of UUIDs. `fleet-gateways` was [last run at 11c20a00](../decisions/cheaper-bundles.md).

## `fleet` again, with the changes for a slow store

ac91e9fd in turn with 0.3.0, on another such machine. Every run kept every promise.

| Build | MB/s | MB/s for each core | Longest ack, s | Counted |
|---|---|---|---|---|
| 0.3.0 | 1,468, 1,500, 1,504 | 118, 126, 122 | 7.5, 3.3, 6.3 | The second |
| ac91e9fd | 1,444, 1,500, 1,501 | 104, 106, 110 | 6.9, 5.4, 3.1 | None |

That is 13% less again. Upkeep took 1.1 cores. Whether the machine or the later commits make the difference from 7% is not known.
