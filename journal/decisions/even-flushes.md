# Why a slow store cost two cores, and even flushes

## The problem

On a store as slow as S3, `fleet`'s `background` threads took 1.7 to 1.9 cores, against 0.5 on a quick one. [Nobody had traced it](../runs/figures-of-0.6.md). The aim was 1.2 times as many MB/s for each core.

**The cause was compaction of files that need not have been small. Removing it gave 1.17 times at full size, with 5% fewer puts.** Nothing else that was tried on the write path gave over 1%, except for the compiler's trap limits.

## How it showed

One node took a sixth of `fleet`, with each flush and merge logged, on both stores at the same time. On the quick store, `events_1` made one flush of 29 MB a tick. On the slow one it made two or three, of at most 13 MB.

1. Rows count against the buffer until their file is stored, and a put of 32 MB takes 0.8 s. So the node held 330 to 460 MB of its 800, where on the quick store it held 240 to 320.
2. Beyond half of the buffer, a flush was cut once its *cost* reached 25 MB. An event's write costs about twice its memory. So the tables that held a fifth of the memory were cut to half the size of those that held the rest.
3. A third of that memory was spare room in chunks, and events shrink to 0.56. The files came out just under the 5.5 MiB that [compaction leaves alone](cheaper-flushes-and-merges.md), so most events were decoded and compressed again.

On either store, a cut at 32 MB also left whatever came before the tick as a scrap: 34 and 4.6 MB for `events_0` on every tick.

## What was changed

| Change | By itself |
|---|---|
| A shortage of memory cuts by bytes, and only a full window by cost. Spare room does not count towards a flush's size. The last two flushes of a tick share its rows evenly (`EvenCuts`). | On the sixth, `background` fell from 0.06 and 0.13 cores to under 0.01, in separate runs. No busy table's flush was under 7 MB. The node held up to 531 MB, which led to the next row. |
| A busy table's section goes on in the spare room of the one before | The node took 1.3% less, 2.5% less and 0.4% more, in three pairs at the same time. Its peak memory was 2 to 6% lower. Spare room is under 5%. |

The two together, on 32 vCPUs of an AMD EPYC, in turn with 913d55d0. Every row was checked. The host was crowded, and the first three runs fell behind.

| Run | Build | Host's wait | Promises | Counts | MB/s | Node cores | MB/s per core | `background`, collector, optimising compiler | Ack: median, p99, longest | Puts, gets a second |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Before | 129 s | **Broke** | No | 1,389 | 14.59 | 95.2 | 1.55, 0.37, 0.73 | 0.84, 9.8, **19.3 s** | 897, 772 |
| 2 | After | 606 s | **Broke** | No | **972** | 9.86 | 98.5 | 0.39, 0.14, 0.63 | 10.2, 20.5, **31.4 s** | 792, 628 |
| 3 | Before | 311 s | **Broke** | No | 1,163 | 10.76 | 108.0 | 0.04, 0.17, 0.54 | 2.2, 18.1, **28.3 s** | 855, 608 |
| 4 | After | 74 s | Held | Yes | 1,497 | 12.66 | 118.3 | 0.51, 0.14, 0.54 | 0.58, 1.45, 3.4 s | 869, 703 |
| 5 | Before | 54 s | Held | No | 1,486 | 14.66 | 101.4 | 1.89, 0.30, 0.69 | 0.70, 1.94, 4.4 s | 914, 796 |
| 6 | After | 78 s | Held | Yes | 1,511 | 12.77 | 118.3 | 0.47, 0.14, 0.56 | 0.59, 1.33, 3.6 s | 872, 712 |

Run 3 put its merges off, which flatters it. Only runs 4 to 6 can be compared. The largest node took 2.6 GB, against 3.0. The time to be visible did not change: 3.55 s at p99.

**The price** is less slack in a buffer that is over half full. In run 6 one node once made senders ask, holding 529 MB. A node of 4 GB has little more than 250 MB/s needs on such a store.

## Where the rest goes

Cores in runs 4 and 6, and per cent of one node's samples on the sixth.

| Threads | Cores | Of the node |
|---|---|---|
| `stream` | 3.3 | The kernel: sending acks 11, reading 7, polling 1.5. Checking rows 3. |
| `protocol` | 2.95 | The copy into the log 3, digests and checksums 3, write IDs 2, clocks 0.6. With peers, no other step has over 0.6. |
| `bulk` | 2.8 | Zstandard 11, the copy into the file 4.4, dealing rows out 3.4, dictionaries 1.7 |
| `store` | 1.6 | The kernel 12.7, of which copying is 3.8 and zeroing its pages 3.5 |
| Compilers | 0.7 | |
| `background` | 0.5 | Not traced at full size. The warm-up's first flushes are all small, and light tables' always are. |

`BodyBudget` and the other new guards are about 0.1% of a node. `HeldIds` makes its second look-up only for buckets from 0.2.0, so there was nothing to remove.

## What failed

| Trial | Result |
|---|---|
| Thirteen settings of Zstandard, on bench's text, English and logs | Level 1 makes 223 to 256 MB/s on the first two. The fastest setting made 294 to 322, and stored 13 to 25% more. Level -1 is no faster. |
| Copying long values by the C library's `memcpy`, or after touching their pages | 0.25 and 0.29 ns a byte, against 0.25 |
| Not copying them into the file at all. Not built. | Only their checksum, from cold memory, takes 0.16 ns of the 0.25. We had guessed that the writing was the dear half. That leaves 1.5% of a node, before two buffers for each value. |
| Huge pages for all native memory, by glibc's tunables with one arena | That copy takes 0.19 ns on huge pages. The node took 0, 0.8 and 3.1% less, but we did not confirm that it had them. |
| Twice the first heap, touched at the start | 1.7% more |
| More inlining, on top of the JVM's trap limits | No change |
| Measuring two nodes at once with their stores on a shared disk | Both fell behind after 50 s. Those runs are left out. |

## Trap limits

[Nodes had limits of zero](compiler-limits.md), for the sake of takeovers. Pairs ran at the same time on the sixth.

| Limits | The node's CPU, calm |
|---|---|
| The JVM's own | 5.3 and 6.3% less, mostly in flushes |
| 1 | 5.2 and 2.8% less |

Four nodes on eight cores then took a quarter of `fleet`, with an import and a kill, twice each in turn. Every promise held.

| Limits | Node cores | Optimising compiler | Ack p99; longest, s |
|---|---|---|---|
| 0 | 3.36, 3.39 | 0.50, 0.54 | 2.04, 2.28; 3.5, 3.6 |
| 1 | 3.37, 3.55 | 0.56, 0.62 | 2.26, 2.80; 4.0, 4.3 |
| The JVM's own | 3.37, 3.41 | 0.59, 0.61 | 2.25, 2.33; 3.6, 3.8 |

Then all of `fleet-kill` ran on the default store, at 148b8aba, in turn. Every row was checked. **Every run broke the 15 s, and none counts.**

| Limits | Host's wait | MB/s | MB/s per core | Optimising compiler | Ack: median, p99, longest | Longest refusal | Longest to be visible |
|---|---|---|---|---|---|---|---|
| 0 | 17 s | 1,179 | 89.8 | 0.97 | 2.2, 16.0, **25.6 s** | 8.0 s | 7.8 s |
| The JVM's own | 2 s | 1,270 | 97.2 | 1.16 | 1.2, 14.2, **21.0 s** | 7.2 s | 6.5 s |
| 0 | 1 s | 1,241 | 97.2 | 0.88 | 1.4, 15.1, **23.9 s** | 7.7 s | 6.6 s |
| The JVM's own | 1 s | 1,288 | 99.3 | 1.10 | 1.1, 13.2, **19.3 s** | 6.4 s | 6.6 s |
| 0 | 13 s | 1,121 | 88.8 | 0.97 | 2.5, 19.0, **27.0 s** | 10.1 s | 7.1 s |
| The JVM's own | 1 s | 1,309 | 99.0 | 1.14 | 1.0, 13.8, **20.7 s** | 4.8 s | 6.3 s |

The JVM's own limits were better in each pair, but had the quieter host in two. Beside the one quiet run with zero they gain 0 to 2% for each core, and 3 to 5 s of the longest wait. So this takeover gives no reason for limits of zero, and nodes of 16 cores or more now have the JVM's own. [Small ones did worse with them](../runs/a-cell-with-shorter-waits.md). Calm `fleet` was not run with them at full size.

**Why the survivors fall behind was not traced,** and no build without even flushes ran beside these. The machine had four cores idle. One lead is the buffer: a survivor must take 300 MB/s, and at 250 it already holds up to 530 MB of the 600 at which senders must ask.

## What stands in the way

The kernel is 3.8 of the 12.7 cores, and Zstandard about 1.3. Each pass over cold rows runs at 4 to 6 GB/s, and there are five. No remaining step of Firth's own would give over 2% by itself.
