# JSON straight from bytes, and what is left in the ways in and out

## Problem

Three goals: twice the MB/s per core of Kafka, Flink and Iceberg from Kafka's producers, and half the gap to pyarrow or Polars for small Flight writes, Kafka's fetch and `firth scan --json`.

**Producers gained about 15%, and fetches 8 to 21%. Flight and `firth scan` gained nothing. No gap was halved.**

Everything ran on four vCPUs of a machine with a load of 70 to 160. There the same build varies by a third from one minute to the next. So besides turns there are *pairs*: two builds at the same time on the same cores. The old build is 716d6c1d, or for the first profiles and the fetch's turns one of 20 minutes before. The new one is 774510ca, or a build with the same hot code.

## Where the time went

JFR's CPU-time samples, which include the kernel's time under a call and leave out the compiler. Figures are percent of the node.

| Kafka's producers, JSON | Before | After the first step |
|---|---|---|
| JSON to rows | 42 | 26 |
| The rest of the I/O threads: sockets, copies, hashes, each batch's futures | 21 | 28 |
| Parquet; protocol thread; store's threads | 17; 9; 9 | 20; 14; 10 |

Jackson made a token for each name and value, copied each number to characters, and the number was then read twice more. Each record had a parser of its own. Each epoch time went through `BigDecimal`, and each batch was hashed twice.

In a fetch of small rows, printing JSON took 57%, and decoding Parquet only 11%.

## What changed

`Utf8JsonParser.copyPlainMembers` encodes members from their bytes, while they come in the order that they last came in and hold a string, a number of up to 18 digits, a boolean or a null. At anything else it stops between two members, and Jackson goes on. So Jackson still words every refusal, which matters because a rescued row keeps its reason and a retry is compared with it. A whole parser of our own would have had to copy those words.

A fraction is now one multiplication by a 64-bit reciprocal of a power of ten. If the error could change the rounding, the library decides. CSV's numbers go the same way.

`JsonRowWriter` prints into an array, without Jackson's generator. The text is as before, but that a map's key beyond the basic plane is now UTF-8 where it was two escapes.

Together they add 173 lines of main source, after some small deletions.

## Each step by itself

Nanoseconds to convert one Kafka record in memory, with a node's JVM flags, as one pair each. *Orders* (sorted keys, spaces, ISO times, decimals, lists, missing fields) and *indented* events were not tuned to. Identical code differed by up to 40% on orders.

| Step | Events | Frames | Orders | Indented | Kept |
|---|---|---|---|---|---|
| All together | 2,833 to 1,005; once, in turn, 1,717 to 1,268 | 9,742 to 5,588 | 1,771 to 1,405 | 1,809 to 1,571 | |
| One parser for a whole batch | 1,048 to 973 | None | 2,154 to 1,812 | 1,829 to 1,576 | Yes |
| Seeking base64's end 32 bytes at a time | | 8,205 to 5,663 | | | Yes |
| Seeking it with `String.indexOf` (in turn) | | 8,322 to 12,982 | | | No |
| Reading eight digits at a time | 990 to 972 | | | | No |
| A loop in place of `Arrays.equals` for names | No gain | | | | No |
| No stream in setting up a batch, for one record | -7%, +13%, -9% | | | | No |

The plain members, the reciprocal and the epoch times were not timed apart. Hashing once took XXH64 from 2.7% of a node to 1.5%. A first, noisier round had made the eight digits look like a gain, and they were in 774510ca.

## Whole nodes

| Load | Old | New |
|---|---|---|
| `measure.producers --values json`, 100 MB/s, three turns: MB/s per core | 119, 116, 102 | 126, 123, 131 |
| Their I/O threads, in cores | 0.48, 0.50, 0.58 | 0.37, 0.36, 0.35 |
| The same at 50 MB/s, a pair | 74 | 85 |
| HTTP, 20 events, a pair: µs a write | 165 | 154 |
| HTTP, sparse rows in any order; nested rows | 337; 393 | **350**; 393 |
| `measure.consumers events`, three pairs: MB/s per core of the last three passes | 60, 42, 45 | 64, 51, 52 |
| The same in two turns | 56, 62 | 62, **51** |
| `measure.commands scan-json`, three turns: CPU seconds (Polars 4.7 to 4.9) | 12.6, 15.4, 18.8 | 13.1, 15.1, 17.2 |

Every producers' run had the right rows. A second pair of them is void, as the old build fell behind beside a build. In all three turns the new protocol thread took 0.10 cores for 0.08, which was not explained.

Kafka, Flink and Iceberg were not run again. Against their 59 of another day these are 2.1 to 2.2 times, but the old build is then 1.7 to 2.0 times, where it was 1.5 in turn. Scaling that 1.5 by the gain gives about 1.7, so **twice is not shown**.

A quarter of a fetch is now the JDK's printing of doubles. A printer of our own might save half of that, for some 80 lines, and was not tried.

## Small Flight writes

At 2,000 writes a second of 20 rows, a write took 143 µs in a quiet minute, and 94 of them on the I/O threads.

| Part | Percent of the node |
|---|---|
| System calls of the I/O threads: answering 11, reading 7, waking and the rest 5 | 23 |
| gRPC, Netty, and the stream's order and budgets: no method over 1% | 35 |
| Arrow to checked rows | 12 |
| Protocol thread, Parquet and store | 30 |

The I/O threads' system calls and the other threads are already over half. So halving the whole needs I/O threads that do no work of their own, or answers that wait to share a packet, which slows acks. The baseline has no sockets, log or store.

Adding up the heap's budget by a loop, in place of streams, looked like 2% in the profile. A pair gave 210 µs without it and 221 with it, so it was taken back.

## `firth scan --json`

The faster printer does not show in it. Firth's own column reader was not tried, and the scan not profiled again: Iceberg's reader would have to stay for other writers' files and equality deletes, so the source would grow.
