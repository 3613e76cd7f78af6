# The figures of 0.6

Every run behind [the page about performance](../../docs/performance.md). None was left out or repeated, and none was made to warm a machine up.

Each section had a fresh VM of 32 vCPUs (AMD EPYC) and 128 GB that ran nothing else. After the builds, 94 GB were written to `/dev/shm` and removed. Runs are listed in their order. The host's wait is how long the VM waited for its host's CPUs, summed over a whole turn: about 2 s on a quiet host.

Release 0.5.0 is 5f417af8. Each build ran its own clients, store and checks. The new build had `--quick-store` unless a section says otherwise, which is the store that 0.5.0 has. Two differences favour it: its readers wait for the next version where 0.5.0's poll, and its clients have the JVM's own trap limits.

## `fleet-kill`, at e8e0d285

Does it still [catch up worse than 0.5.0](fleet-kill-beside-0.5.md)? **No, but it does not keep the 15 s three times of three.** Each build broke it in its first run, and neither broke anything else.

| Run | Build | Host's wait | Promises | Counts | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Longest refusal | Longest to be visible |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 11.1 s | **P6 broke** | **No** | 1,410 | 13.74 | 102.6 | 1.14, 6.14, **16.68 s** | 5.04 s | 6.32 s |
| 2 | New | 3.9 s | **P6 broke** | **No** | 1,418 | 13.33 | 106.3 | 1.12, 7.16, **16.00 s** | 7.99 s | 6.51 s |
| 3 | 0.5.0 | 1.4 s | Held | Yes | 1,462 | 13.73 | 106.5 | 0.77, 5.58, 12.40 s | 8.49 s | 7.04 s |
| 4 | New | 1.2 s | Held | Yes | 1,492 | 13.64 | 109.4 | 0.39, 2.39, 4.99 s | 3.98 s | 6.37 s |
| 5 | 0.5.0 | 3.0 s | Held | Yes | 1,490 | 13.67 | 109.0 | 0.50, 3.82, 7.94 s | 3.70 s | 6.66 s |
| 6 | New | 0.4 s | Held | Yes | 1,498 | 12.90 | 116.2 | 0.32, 2.65, 6.35 s | 4.87 s | 6.85 s |

| Run | Cores: clients, store, machine | Node threads waiting for a core | Puts, gets a second | Connections | Ack p99 of buckets that the victim did not own | Handovers logged | Longest wait in each 4 s, from second 8 |
|---|---|---|---|---|---|---|---|
| 1 | 11.3, 4.0, 29.3 | 14.1 | 834, 2,202 | 48,773 | 6.8 s | 56 | 1.8, 5.7, 8.7, 10.8, 11.1, 15.5, 16.7 |
| 2 | 11.8, 3.4, 28.8 | 12.3 | 902, 950 | 52,160 | 6.9 s | 2 | 2.1, 6.0, 9.8, 12.7, 15.7, 16.0, 11.3 |
| 3 | 11.1, 3.6, 28.7 | 13.4 | 838, 2,262 | 47,699 | 5.6 s | 13 | 1.9, 5.9, 9.7, 12.4, 10.8, 8.6, 3.6 |
| 4 | 10.0, 3.3, 27.3 | 9.9 | 913, 965 | 49,534 | 1.9 s | 3 | 2.0, 4.8, 5.0, 3.5, 1.5, 1.8 |
| 5 | 10.6, 3.6, 28.2 | 12.1 | 856, 2,378 | 45,214 | 4.3 s | 29 | 1.8, 5.2, 7.7, 7.9, 5.4, 5.5, 2.1 |
| 6 | 9.5, 3.1, 25.8 | 8.4 | 915, 1,059 | 48,495 | 2.1 s | 4 | 1.8, 5.6, 6.4, 1.5, 1.0, 0.7 |

- **In run 2, 14 writes of three tables waited over 15 s,** and in run 1, three of one table. The examples of run 2 were sent 3 to 4 s after the kill. From 12 to 16 s it took 892 MB/s, against 1,483 and 1,230 in the good runs, and then it caught up by under 200 MB/s. Why its takeover was slower was not traced.
- **The second wave of moves is gone.** The takeover moved 276 to 319 buckets, and 1 to 36 moved later, against 120 to 176 before.
- The new build ran second in each pair, and had the quieter host each time. The runs also improve as the VM ages, in both builds.

## Beside Kafka, Flink and Iceberg, at 470e5806

Everything ran on vCPUs 0 to 15, one thing at a time. A turn of the alternative was its two rates. A turn of Firth was these:

    bin/firth bench workloads/two-tables.json --quick-store
    bin/firth bench workloads/two-tables.json --quick-store --secure
    python -m measure.producers --values json --seconds 30

Kafka 4.4, Flink 2.1 and Iceberg 1.12 ran on JDK 17, with unbucketed tables of four tasks each and a worker's heap of 6 GB, on MinIO behind a delaying proxy. They had 60 s of warm-up. At 300 MB/s, 40 s of those were at a sixth of the rate and 40 s were measured, and at 100 MB/s, 30 s. Their harness found no row lost or doubled. Firth kept every promise in its six runs of bench, which all count, and the producers' rows were right.

| Turn | Host's wait | Load | MB/s | Cores | MB/s per core | Ack: median, p99, longest | Visible: p99, longest |
|---|---|---|---|---|---|---|---|
| 1 | 0.6 s | The alternative | 300 | 3.46 | 86.9 | 0.04, 0.10, 0.15 s | 3.85, 3.99 s |
| | | The alternative | 100 | 1.60 | 62.4 | 0.03, 0.06, 0.08 s | 3.45, 3.55 s |
| | 0.3 s | `two-tables` | 300 | 1.59 | 189.0 | 0.22, 0.29, 0.34 s | 2.51, 2.72 s |
| | | `--secure` | 300 | 2.05 | 146.9 | 0.22, 0.29, 0.34 s | 2.52, 2.66 s |
| | | Producers | 100 | 0.86 | 115.8 | Longest 0.54 s | |
| 2 | **456 s** | The alternative | 288 | 5.06 | 57.0 | 0.15, 7.01, 9.09 s | 5.72, 6.01 s |
| | | The alternative | 100 | 1.92 | 52.1 | 0.04, 0.07, 0.12 s | 3.60, 3.78 s |
| | **90 s** | `two-tables` | 300 | 2.38 | 126.4 | 0.24, 0.32, 0.39 s | 2.62, 2.88 s |
| | | `--secure` | 300 | 2.82 | 106.3 | 0.24, 0.31, 0.37 s | 2.56, 2.90 s |
| | | Producers | 100 | 1.18 | 84.9 | Longest 0.39 s | |
| 3 | 3.0 s | The alternative | 300 | 4.43 | 67.8 | 0.04, 0.12, 0.23 s | 4.02, 4.21 s |
| | | The alternative | 100 | 1.85 | 53.7 | 0.04, 0.06, 0.08 s | 3.45, 3.58 s |
| | 0.2 s | `two-tables` | 300 | 1.49 | 201.0 | 0.21, 0.28, 0.33 s | 2.50, 2.66 s |
| | | `--secure` | 300 | 1.92 | 156.2 | 0.22, 0.29, 0.37 s | 2.52, 2.78 s |
| | | Producers | 101 | 0.74 | 135.8 | Longest 0.59 s | |

- **The medians flatter Firth:** they differ by 2.8 times on `two-tables`, and 2.2 from producers. The host was busy from the alternative's second turn into its third, so it had two slow turns and Firth one. Turn 1, quiet for both, is the fairest: **2.2 times, and 1.9 from producers.** So the goal of twice is met on `two-tables`, and not shown from producers.
- The alternative's compilers took 0.2 to 0.35 of its cores, and Firth's 0.02 to 0.14. Both are counted.
- TLS to clients and peers cost 19 to 29% more CPU. The store had none.
- `two-tables` made 58 puts and 52 to 54 gets a second, and the alternative 18 and 7.
