# Kafka's producers, beside Kafka, Flink and Iceberg

The goal was twice their MB/s per core, in turn on one machine. The medians meet the factor. **The runs were not in turn.**

All had 100 MB/s of user bytes, two tables of 64 partitions, a store at 50-200 ms, 45 s of warm-up and 25 s measured, on 16 vCPUs of an otherwise idle AMD EPYC VM. Every run's rows were right.

| Into | MB/s per core | Cores | Of those, compiling |
|---|---|---|---|
| Kafka 4.4, Flink 2.1, Iceberg 1.12 | 37.1, 47.3, 37.4 | 2.69, 2.12, 2.68 | 0.23-0.26 |
| Firth, `json` (08352cca) | 99.5, 88.9, 98.8 | 1.00, 1.13, 1.01 | 0.03-0.04 |
| Firth, `raw` | 221.8, 205.3, 228.5 | 0.45, 0.49, 0.44 | 0.03 |

Firth's worst `json` run over their best is 1.9.

## Why not in turn

The first attempt alternated them. Firth's three runs passed my limit of 135 s and printed nothing. Locally, the check of the rows took 25 to 44 s, and most of its threads were making an S3 client for each file.
I then ran Firth alone, on a second VM of the same kind. There its two runs went side by side on separate vCPUs, which waited 8 to 12 s for their host, against 0.3 s in the others' runs.

## Differences

- The others got one record for a robot's packed rows, and decoded it into columns. `raw` gets such records and decodes nothing, so it does less. `json` gives the same columns from 11 times the records, with names and base64, so it does more.
- The others wrote a file for each bucket, about 65 a second. Without buckets they write fewer, and would do better. Firth writes one for each table and tick.
- Their acknowledgement is one replica's memory, after 0.04 s at the median and 0.1 s at worst. Firth's is the store, after 0.5 s at worst.
- The two loads are separate programs with the same shapes and producer settings.

## The profile

At 50 MB/s on three shared cores, about a fifth of the samples with `json` turned strings and base64 into Java text and back.
Writes now use the importer's parser, which copies strings as bytes, and decode base64 from the bytes too. In one run each, the I/O threads fell from 0.32 to 0.23 cores, and the whole rose from 90 to 107 MB/s per core. The two changes were not timed apart.
After that no method but zstd's has over 5%. At 100 MB/s those shared cores gave 126 with `json`, and 233 and 250 with `raw`.
