# Kafka's producers and followers, on an idle machine

All ran at c1e17d9a on an AMD EPYC VM of 32 vCPUs, with a store at 50-200 ms.

## Producers, in turn

The goal was twice the MB/s per core of Kafka, Flink and Iceberg. **It is missed: the medians differ by 1.5 times.**

The two alternated on 16 vCPUs, at 100 MB/s, with 40 s of warm-up and 20 s measured. Every run's rows were right.

| Into | MB/s per core | Cores | Slowest acknowledgement |
|---|---|---|---|
| Kafka 4.4, Flink 2.1, Iceberg 1.12 | 46.7, 59.4, 60.5 | 2.14, 1.68, 1.65, of which 0.3 compiled | 0.11 s, from one replica's memory |
| Firth, `python -m measure.producers --values json` | 94.9, 91.7, 90.3 | 1.05, 1.09, 1.11 | 0.47 s, from the store |

[The earlier runs](kafka-producers.md) gave 2.6 times, against tables partitioned by bucket. These had unpartitioned tables and four tasks for each, which is their best layout.
The other differences listed there remain: Firth parses a JSON record for each row, and they decode packed binary rows. `raw` was not run again.

## Followers that keep up

`python -m measure.follow --seconds 8`, at 20 MB/s on two nodes. Each cell has three turns.

| Followers | From acknowledgement to follower, p99 in ms | Acknowledgement, p99 in ms | Nodes' cores |
|---|---|---|---|
| None | | 337, 263, 265 | 0.24, 0.21, 0.20 |
| Arrow, at the owner | 9.0, 7.9, 8.6 | 266, 271, 268 | 0.29, 0.25, 0.27 |
| JSON, at the owner | 11.8, 10.9, 14.8 | 274, 270, 268 | 0.28, 0.25, 0.31 |
| JSON, at another node | 17.0, 15.9, 17.4 | 423, 264, 400 | 0.32, 0.31, 0.36 |

The goal of 50 ms is met. Writers' median was 200 to 222 ms in all turns. Their p99 rose in two turns with followers at another node, and in one without followers. The cause was not traced.

## Followers that are behind

`python -m measure.replay frames 40 40` ran at the same time, on the other 16 vCPUs. A follower for each bucket read 1,544 MB, which were 40 s of writes and not a day's.

| Pass | MB/s | Per node core |
|---|---|---|
| First, cold and beside probing writes | 262 | 149 |
| The next three | 355, 358, 338 | 249, 269, 263 |

A warm node meets the goal of 200. The probes took 168 ms at the median without followers, and 211 ms during the first pass. Their worst times were 577 and 315 ms.
