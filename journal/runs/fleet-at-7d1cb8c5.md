# `fleet`, `fleet-gateways` and `fleet-kill` at 7d1cb8c5

**`fleet` kept every promise in three runs, of which two count. `fleet-gateways` broke the 15 s in all three.**

## Method

The first two series each had a fresh VM of 32 AMD EPYC vCPUs for the nodes, the store and the clients. Its memory was touched first, by writing up to 28 files of 4 GiB to `/dev/shm` and deleting them.
Each run measured 30 s, after 30 s of warm-up. Times are seconds. "Host wait" is how long the vCPUs waited for the host's CPUs during the whole command.

## `fleet`

Release 0.3.0 (4b9a68b3) and 7d1cb8c5 took turns, in this order. All six kept every promise.

| Build | Counts | MB/s | Node cores | MB/s a core | Ack: p50, p99, longest | Visible: p99, longest | Puts/s | Gets/s | Starved cores | Host wait |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | No | 1,447 | 12.42 | 116.5 | 0.88, 4.89, 11.73 | 3.55, 5.82 | 787 | 1,591 | 21.5 | 128 |
| 7d1cb8c5 | No | 1,501 | 13.09 | 114.6 | 0.33, 1.22, 2.21 | 3.55, 4.97 | 792 | 1,642 | 14.5 | 93 |
| 0.3.0 | No | 1,503 | 12.00 | 125.2 | 0.29, 2.21, 5.10 | 3.54, 5.15 | 785 | 1,633 | 12.9 | 35 |
| 7d1cb8c5 | Yes | 1,500 | 12.69 | 118.2 | 0.27, 0.68, 1.16 | 3.64, 4.72 | 795 | 1,635 | 9.1 | 2 |
| 0.3.0 | No | 1,504 | 11.97 | 125.7 | 0.28, 1.59, 3.40 | 3.52, 5.00 | 783 | 1,601 | 12.0 | 16 |
| 7d1cb8c5 | Yes | 1,497 | 13.40 | 111.7 | 0.31, 1.20, 2.63 | 3.56, 5.36 | 796 | 1,686 | 10.8 | 6 |

Four do not count, as the nodes waited longer for a core than they ran. In the first, the generator was also 0.58 s late at p99.
Pair by pair, 7d1cb8c5 took 2, 6 and 11% less for each core. Its background threads used 0.52 to 0.53 cores, against at most 0.23.
Its waits were shorter, but the host withheld more CPU from 0.3.0 in each pair, so these runs do not show that the code is why.

## `fleet-gateways`

0.3.0 cannot read this workload. No run counts. Only the first two violations of each were printed, and all of those were writes that waited over 15 s. Other kinds are not ruled out.

| MB/s | Node cores | MB/s a core | Robots' ack: p50, p99, longest | Gateways' ack: p50, p99, longest | Longest to be visible | Writes shed or given up | Host wait |
|---|---|---|---|---|---|---|---|
| 1,098 | 15.37 | 71.4 | 2.1, 12.1, 23.6 | 10.2, 29.3, 37.3 | 6.6 | 236,223 | 5 |
| 1,098 | 15.17 | 72.4 | 2.2, 10.1, 23.0 | 11.5, 31.0, 38.8 | 5.8 | 230,802 | 4 |
| 1,299 | 16.04 | 81.0 | 1.5, 10.0, 23.0 | 3.2, 21.9, 31.4 | 5.9 | 0 | 1 |

That is less for each core than the 84 to 88 MB/s [at 11c20a00](../decisions/cheaper-bundles.md), which did not run in turn with these.
Background threads used 1.1 to 1.5 cores, and the nodes' garbage collectors 1.4 to 1.5.

## `fleet-kill`

This series ran earlier, on the same kind of machine, at 7d1cb8c5 less some fixes to followers and Kafka. All three kept every promise and count.

| MB/s | Node cores | Longest wait for an ack | Longest to be visible |
|---|---|---|---|
| 1,486 | 13.8 | 10.1 | 7.1 |
| 1,493 | 14.1 | 10.7 | 6.5 |
| 1,493 | 13.9 | 8.2 | 6.4 |
