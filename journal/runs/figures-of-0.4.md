# The timed runs of release 0.4.0

All ran at 34be2c52, unless marked 0.3.0 (4b9a68b3). Each series had a fresh VM of 32 AMD EPYC vCPUs, whose memory was touched first. Times are seconds.

## `fleet`

The builds took turns, in this order, and every promise held. "Host wait" is how long the vCPUs waited for their host.

| Build | Counts | MB/s | Node cores | Ack: p50, p99, longest | Visible: p99, longest | Puts/s | Gets/s | Host wait |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | No | 1,508 | 12.50 | 0.51, 3.40, 7.55 | 3.64, 5.18 | 797 | 1,598 | 109 |
| 34be2c52 | Yes | 1,495 | 13.25 | 0.29, 1.38, 2.62 | 3.56, 5.01 | 794 | 1,682 | 8 |
| 0.3.0 | Yes | 1,497 | 11.73 | 0.27, 1.06, 2.09 | 3.56, 4.91 | 782 | 1,629 | 1 |
| 34be2c52 | Yes | 1,497 | 13.54 | 0.31, 1.11, 2.03 | 3.57, 4.99 | 794 | 1,662 | 4 |
| 0.3.0 | No | 1,499 | 12.04 | 0.29, 2.02, 3.93 | 3.73, 5.40 | 788 | 1,646 | 6 |
| 34be2c52 | Yes | 1,493 | 13.38 | 0.30, 0.97, 2.12 | 3.56, 5.12 | 789 | 1,633 | 6 |

Two do not count, as the nodes waited longer for a core than they ran. In the first, the generator was late too.
The new nodes use 1.3 cores more. By medians, protocol threads went from 2.55 to 2.98, bulk from 2.54 to 2.87, and background from 0.15 to 0.51. The clients fell from 11.4 to 10.3.

## Side by side

Four sequences ran at once, each on its own vCPUs and in the order shown. The host wait was 36 s in 872 s. Three runs of each were planned, but there was no time.
Every run kept every promise and counts, except those of `small-events`.

| vCPUs | Workload | MB/s | Node cores | Ack: p50, p99, longest | Visible: p99, longest | Puts/s | Gets/s |
|---|---|---|---|---|---|---|---|
| 10 | `two-tables` | 300 | 1.87 | 0.21, 0.28, 0.38 | 2.50, 3.21 | 54 | 62 |
| 10 | Kafka, Flink and Iceberg | 300 | 3.21 | 0.04, 0.09, 0.15 | 4.13 | 18 | 7 |
| 10 | `two-tables-gateways` | 298 | 2.52 | 0.24, 0.36, 1.12 | 2.65, 3.08 | 56 | 68 |
| 10 | `two-tables`, 0.3.0 | 300 | 1.63 | 0.21, 0.28, 0.35 | 2.51, 2.70 | 54 | 61 |
| 10 | `two-tables` | 300 | 1.69 | 0.21, 0.28, 0.34 | 2.51, 2.83 | 54 | 63 |
| 10 | Kafka, Flink and Iceberg | 300 | 3.31 | 0.04, 0.11, 0.18 | 4.14 | 18 | 7 |
| 8 | `two-tables --secure` | 300 | 2.51 | 0.22, 0.31, 0.41 | 2.50, 2.69 | 54 | 63 |
| 8 | `twenty-tables` | 100 | 1.05 | 0.21, 0.29, 0.44 | 2.38, 2.90 | 118 | 242 |
| 8 | `small-events` | 39.9 | 3.26 | 4.46, 44.2, **65.6** | 2.86, 3.78 | 174 | 352 |
| 8 | `small-events`, 0.3.0 | 50.9 | 3.56 | 0.60, 9.50, **23.6** | 2.73, 3.46 | 179 | 332 |
| 8 | `small-events --secure` | 23.0 | 2.43 | 35.2, 59.1, **88.7** | 3.52, 5.65 | 169 | 264 |
| 6 | `gateways/overload`, with the flood's waits | 148 | 1.57 | 12.4, 37.8, 39.4 | 2.46, 3.29 | 85 | 103 |
| 6 | `gateways/pause` | 8.0 | 1.14 | 0.25, 4.74, 6.35 | 5.16, 5.76 | 82 | 155 |
| 6 | `gateways/burst` | 10.0 | 1.29 | 0.25, 0.50, 1.07 | 2.60, 2.93 | 98 | 129 |
| 6 | `gateways/steady` | 10.0 | 1.16 | 0.26, 0.48, 0.87 | 2.53, 2.64 | 83 | 87 |
| 6 | `gateways/bytes` | 250 | 1.07 | 0.25, 0.54, 0.87 | 2.36, 2.60 | 50 | 48 |
| 6 | 49,600 writes/s with UUIDs and resends, one node | 2.8 | 1.29 | 0.28, 0.57, 5.12 | 3.89, 6.37 | 64 | 163 |
| 6 | Like `pause`, with default placement | 8.0 | 1.03 | 0.24, 3.50, 4.50 | 4.02, 4.68 | 81 | 138 |

The last two workloads are not in this repository.

Kafka and Flink wrote unbucketed tables with four tasks each, to MinIO behind a delaying proxy. They had 50 s of warm-up, 40 of them at a sixth of the rate, and 40 s measured. Their own harness found no row lost or doubled.
Their 91 to 93 MB/s per core is half as much again as in [the runs of 0.1](figures-0.1-speed.md#beside-kafka-flink-and-iceberg). The cause was not traced.

Giving `small-events` only eight vCPUs for nodes, clients and store was my mistake. In all three runs the nodes waited longer for a core than they ran, and the only kind of violation was a wait over 15 s. With TLS, 2.3 million writes were shed or given up.
0.3.0 did much better than the new build when so starved. That is one run each, and deserves a proper comparison.

My time limit cut off three runs before their verdicts: `small-events` again, `burst` with default placement, and afterwards `fleet-gateways` at 60% of its load. `fleet-gateways` at full load did not run.

## A million files

`python -m measure.hollow_import DIR PORT 2000 500 0.05 320 --at-end` was the fourth sequence, on eight vCPUs. It made 1,000,000 rows and as many copies.

| Phase | Took | The stream's ack p99 |
|---|---|---|
| Before | 10 | 0.53 |
| Plan | 19 | 0.29 |
| Writing | 325 | 0.27 |
| Reports | 328 | 0.46 |
| Commit | 24 | 0.30 |
| The whole import | 697 | 0.41 |
