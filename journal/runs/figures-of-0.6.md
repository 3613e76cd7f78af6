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

## Small writes, imports, commands and clients, at d197841a

0.5.0 and the new build took three turns. In each, `small-events` ran on vCPUs 0 to 19, while three groups of four vCPUs ran the scripts below, once each in place of their usual three times. The host's wait was 3.9 s in the first turn of 0.5.0, and 0.3 to 0.6 s in the others. All six runs of `small-events` took 125,000 writes a second, kept every promise, and count.

| | 0.5.0 | New | Baseline, in the turns of 0.5.0; of the new build |
|---|---|---|---|
| `small-events`: node cores | 4.66, 4.57, 4.64 | 4.10, 4.11, 4.03 | |
| Its ack p99, s | 0.32, 0.32, 0.32 | 0.31, 0.31, 0.31 | |
| Its longest wait, s | 1.99, 2.07, 2.08 | 0.40, 0.46, 0.42 | |
| Its puts; gets a second | 183, 184, 184; 460, 470, 471 | 174, 172, 174; 247, 238, 262 | |
| `measure.imports csv`, MB per CPU second | 125, 134, 127 | 137, 137, 144 | 117, 124, 120; 128, 133, 136 |
| `measure.commands write-parquet telemetry 1000000 2`, CPU s | 5.05, 4.41, 4.81 | 4.91, 4.56, 4.56 | 1.23, 1.13, 1.18; 1.12, 1.06, 1.25 |
| `write-csv telemetry 1000000 2` | 4.77, 4.64, 5.01 | 6.01, 5.07, 5.00 | 1.70, 1.86, 1.50; 1.80, 1.54, 1.95 |
| `import-partitioned telemetry 1000000 3` | 8.02, 7.61, 8.13 | 7.19, 6.96, 6.84 | 3.43, 3.58, 4.21; 3.67, 3.38, 3.26 |
| `scan-json telemetry 1000000 3` | 11.90, 12.06, 11.97 | 10.02, 10.11, 10.96 | 4.02, 4.13, 3.68; 3.75, 3.66, 3.56 |
| `measure.clients`, 20 rows of 200 bytes: Python's dicts, µs | 512, 485, 524 | 234, 218, 220 | |
| Python's Arrow batches | 238, 228, 242 | 98, 101, 94 | |
| Java's maps | 28, 29, 29 | 26, 28, 29 | |
| Java's encoded rows | 7, 8, 7 | 7, 8, 6 | |

- **The Python client's gap to Java is more than halved,** from 18 times to 8. No command's gap is.
- **The gain in importing CSV is probably none.** pyarrow, which did not change, was also 11% faster in the new build's turns, whose neighbours took less CPU.
- `firth write` of CSV may be a little slower than it was. Small Flight writes and Kafka's fetch were not timed.

## `fleet`, at 22f65666

A turn of the new build was one run with `--quick-store` and one on the default store, which is as slow as S3. **The host was crowded,** and runs 1, 2, 3, 5 and 7 probably measure that. The host's wait cannot be split between the two runs of a turn.

| Run | Build, store | Host's wait | Promises | Counts | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Longest to be visible | Shed or given up | Cores: clients, store, machine | Puts, gets a second |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 2,777 s | **P1, P6 broke** | **No** | 211 | 6.07 | 34.7 | 27.0, 50.1, **55.9 s** | **60.7 s** | 4,641,209 | 7.3, 1.8, 26.6 | 726, 814 |
| 2 | New, quick | 1,595 s | **P6 broke** | **No** | 661 | 6.52 | 101.3 | 14.5, 29.6, **44.4 s** | 7.60 s | 1,597,090 | 9.2, 2.4, 28.4 | 746, 550 |
| 3 | New, default | With run 2 | **P6 broke** | **No** | 1,232 | 12.65 | 97.4 | 1.69, 24.7, **41.0 s** | 7.47 s | 19,027 | 13.3, 3.3, 29.5 | 866, 658 |
| 4 | 0.5.0 | 0.8 s | Held | Yes | 1,501 | 11.79 | 127.3 | 0.26, 0.68, 1.36 s | 4.99 s | 0 | 9.9, 3.4, 25.3 | 798, 2,011 |
| 5 | New, quick | 179 s | Held | **No** | 1,557 | 13.96 | 111.6 | 0.86, 5.20, 9.90 s | 5.46 s | 0 | 11.4, 3.9, 29.5 | 903, 762 |
| 6 | New, default | With run 5 | Held | Yes | 1,465 | 13.85 | 105.8 | 0.56, 1.28, 2.37 s | 4.82 s | 0 | 9.5, 3.7, 27.4 | 910, 855 |
| 7 | 0.5.0 | 132 s | **P6 broke** | **No** | 1,199 | 11.72 | 102.3 | 5.41, 13.9, **22.3 s** | 5.79 s | 23,919 | 15.8, 3.5, 31.3 | 790, 2,009 |
| 8 | New, quick | 1.5 s | Held | Yes | 1,499 | 11.67 | 128.5 | 0.26, 0.71, 1.35 s | 4.73 s | 0 | 9.1, 2.9, 24.0 | 875, 753 |
| 9 | New, default | With run 8 | Held | Yes | 1,497 | 13.67 | 109.5 | 0.50, 0.86, 1.34 s | 4.80 s | 0 | 9.7, 3.3, 26.9 | 916, 856 |

The longest waits are those of the timed part. With writes that were due in the warm-up, they were 77 s in run 1, 48 s in run 2 and 11 s in run 5, which took more than 1,500 MB/s as it caught up.

- **Only runs 4 and 8 can be compared, and they are level:** 127 against 129 MB/s per core, where the goal was 1.3 times. At list prices their requests cost $12,400 and $12,100 a month, where the goal was a quarter less.
- **On the default store, two runs of three kept every promise.** The other followed the most starved run of the new build, and was 6 s behind when the timing began.
- **The default store costs two more cores** (run 9 against run 8), and doubles the median ack. The `background` threads take 1.7 to 1.8 cores there, against 0.5 to 0.75. The cause was not traced.

## `fleet-gateways` and `fleet-kill`, on the final code

The two workloads took turns, at 22f65666 and cf9f45c2, whose nodes and clients are the same. There was no time for 0.5.0 beside them. Only the 15 s broke.

| Run | Workload | Host's wait | Tables that broke P6 | Counts | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Longest refusal | Longest to be visible | Shed or given up | Cores: clients, store, machine |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `fleet-gateways` | 25.1 s | **9** | **No** | 1,137 | 14.29 | 79.6 | 1.62, 17.6, **42.2 s** | **15.3 s** | 6.54 s | 258,388 | 10.6, 2.9, 28.1 |
| 2 | `fleet-kill` | 13.8 s | **7** | **No** | 1,336 | 13.07 | 102.2 | 1.79, 8.77, **20.1 s** | 11.2 s | 8.28 s | 0 | 12.3, 3.3, 29.1 |
| 3 | `fleet-gateways` | 8.2 s | **12** | **No** | 967 | 14.34 | 67.4 | 2.16, 22.4, **40.3 s** | 13.8 s | 7.11 s | 430,614 | 11.1, 2.8, 28.5 |
| 4 | `fleet-kill` | 6.9 s | 0 | Yes | 1,488 | 13.66 | 108.9 | 0.55, 4.60, 10.6 s | 6.84 s | 6.34 s | 0 | 10.7, 3.5, 28.1 |
| 5 | `fleet-gateways` | 22.9 s | **12** | **No** | 1,014 | 14.09 | 72.0 | 1.93, 26.9, **46.4 s** | **16.5 s** | 6.63 s | 405,291 | 11.1, 2.7, 28.3 |
| 6 | `fleet-kill` | 3.7 s | 0 | Yes | 1,480 | 13.43 | 110.2 | 0.65, 6.14, 13.3 s | 6.48 s | 6.73 s | 0 | 10.9, 3.5, 28.1 |

- **`fleet-gateways` is much worse than in [its last run](fleet-after-stray-dials.md),** which took 1,317 MB/s at 88 for each core, shed nothing and waited 26 s; 0.5.0 then took 1,305. This VM was slower: bench's clients took 11 cores for less work, against 9. But **a regression is not ruled out,** and only runs in turn can tell.
- It was 7 to 8 s behind when the timing began, and fell to 700 MB/s or less. In each run 230 to 310 buckets moved within 4 s, between seconds 28 and 32, with no fault. Run 3's logs have five takeovers from a node that gave up or was frozen by another heir. The most frequent line, 53 to 75 times, turned writes away because too many waited for their owners. With the warm-up's writes, run 5's longest wait was 48.9 s.
- The page's allowance for gateways, 60% more CPU, is from these 72 MB/s per core against about 115 for `fleet`. It was 40%, from smaller loads that were not overloaded.
- **`fleet-kill` again held two times of three,** with longer waits than at e8e0d285, on a busier host.

## Did the last changes to placement slow `fleet-gateways`?

It does not seem so. On another machine of the same kind, e8e0d285 and 1a66b8be took turns with `--quick-store`. The earlier build took 1,519 and 1,263 MB/s, and the later 1,483 and 1,505. So the machine matters more than the build. These runs were stopped as their load ended, and say nothing of waits or promises. An earlier try at this comparison gave no figures: its first run was killed at a time limit, and the other five found too little disk.
