# Where a node's CPU goes, and what moved it

## Client connections left the protocol loop

The first server read every stream connection on the protocol loop, so that a share went from the socket into the log with no change
of thread. That is the cheapest path, and it was wrong. At 250 MB/s a node on a busy machine the loop reached 87% of a core, and ack-to-visible went from
3 s to 35 s. Netty serves every ready connection before it runs queued tasks. With thousands ready, one turn took a large part of a second, and each of the
dozen steps of a commit waited a turn. Backpressure could not help, since refusing a write also takes a read.

| Option | Verdict |
|---|---|
| Cap the connections served in a turn | Keeps the free handoff, but caps a node at one core of reading, and at less with TLS. Not built. |
| Read, check and answer on other threads, and pass batches | Chosen. Rows stay in their read buffers until the log copies them, so there is still one copy. |

A semaphore bounds what waits for the loop. Past it the reading thread stops, and TCP holds the senders back. After the change, at about 200 MB/s a node
on a machine as busy, the loop took 30% of a core. In twelve later runs of `fleet`, all short of CPU, writes were late to be visible in one.

Waking a thread costs about as much as a small write, so a reading thread naps after a small batch. Our first nap, with one read per turn, capped
any single connection at 71 MB/s. Reading up to 32 times a turn lifted that to the client's own window.

## The profile

One node at about 200 MB/s of `fleet`'s mix, by async-profiler, 35 s after it started:

| Share | Work |
|---|---|
| 15% | Sending acknowledgements: one system call each, which on loopback also pays for the receiver's side of TCP |
| 15% | Reading and checking shares |
| 17% | Putting every byte twice, with checksums and signatures |
| 15% | Parquet pages, and building commits |
| 8% | zstd |
| 16% | The protocol loop: write IDs, the copy into the log, routing, commits |
| 7% | The JIT, still |

Over a third is in the kernel, and nothing of ours is above 5%. That is why we did not write each byte once, as a Parquet file that is also the log entry.
It would save one put, one copy and one checksum, about 10%, and would cost a file per table every 60 ms or acknowledgements as slow as a flush.

## Flags

`fleet`, three alternating runs each on a machine with nothing else to do. All were short of CPU, so the ranges overlap.

| Change | MB/s per core, before | After | JIT cores, before | After |
|---|---|---|---|---|
| Less inlining, huge pages, a nap of 6 ms for 3 | 71, 108, 116 | 108, 113, 116 | 0.95-1.07 | 0.70-0.78 |
| Balance only on a steady load; a cheaper collector and fewer wake-ups in the generator | 85, 109, 110 | 105, 110, 112 | | |

We kept the first for the JIT's sake. On two-core VMs a cold node spent 35 to 50 CPU-seconds compiling, a third of all that it did in its first minutes.
We had guessed that less inlining would halve that, and it saved a quarter. The second stopped two to five needless moves in each warm-up: while load climbed, every
node compared its own fresh figure with the others' older ones and took itself for the busiest. It did not make the generator cheaper, as we had hoped.

## Memory and the compiler, a second time

These pairs ran at the same time on the same six cores of a busy machine, once each, on a sixteenth of `fleet` (94 MB/s, 2,500 connections, 30 tables).
Figures are per cent of a core over 12 s, from 35 s after the load began. A node this small overstates the compiler's share by two or three times.
The stream threads have [their own page](reading-in-step-with-the-log.md).

| First | Second | Node | Of which C2 | CPU-seconds since the start | Verdict |
|---|---|---|---|---|---|
| Default thresholds | Every threshold a twentieth, and a larger heap | 77, 71 | 11.0, 10.0 | 53, 70 | Too much compiling in all |
| Default thresholds | Lower thresholds for calls only, and that heap | 77, 70 | 11.0, 8.0 | 53, 58 | Kept |
| A twentieth | The same, with the JVM's usual inlining | 69, 147 | 6.2, 70.2 | 62, 78 | No |
| Inlining to depth 9 | Depth 6, smaller methods, less unrolling | 91, 87 | 8.8, 6.1 | 73, 63 | Kept |
| Netty's allocator | Blocks of our own for the log, files and reads | 103, 97 | 14.4, 12.6 | 73, 76 | Kept; resident memory 1,128 and 938 MB |
| As it is | The log's puts leave out the rows | 90, 86 | 6.1, 6.2 | 58, 58 | A bound; see below |

The first three rows had three nodes on the six cores, which was too many: their acknowledgements were slow.

**Thresholds.** The compiler's own threads were only part of its cost. Commits and store requests run tens of times a second, so they stayed for minutes in the
code that gathers a profile. Compiling them sooner took a seventh off the protocol loop. It also moves work into a node's first half minute, and so partly out of
a benchmark's window. With every change here, a busy node has used about as much CPU after a minute as before, and a lightly loaded one 4 or 5 seconds more. With C1 alone, and Netty's other allocator, the node took 1.21 cores against 1.04.
An ahead-of-time cache with profiles was not tried. It needs a training run under load in every build, and in JDK 25 it holds no compiled code, so C2's work would only come earlier.

**The heap** stayed at 128 to 160 MB and was collected twice a second. A fixed initial size stops a JVM that is given a smaller `-Xmx`, so we lowered G1's tolerance for collecting instead.

**Blocks.** A flush frees 32 MB at once. Netty gave most of that back, and then paid for fresh pages and for zeroing them: about 4% of a node. Our first pool had one size,
and made the protocol loop dearer (12.8, then 15.2), since the odd sizes that were left to Netty now emptied and refilled its chunks. The log's chunks are now powers of two, and all come from the pool.
We had planned to send large values from the log's chunks without copying them into the file. But 2 of that step's 5% were the allocator, and the copy would have
given way to two buffers for each value. It was not built.

**Writing each byte once** can save at most the log's copy of the rows on its way to the store. Leaving the rows out of the segments, which no real design could better on that side, took the
store's threads from 18.1 to 12.3: **6% of the node**. The copy into the log is another 2%. A file for each busy table every 60 ms would be 200 puts a second from each node, against 17, and each would need a footer and later a merge.
The profile does not point at it, and it was not built.

**Checksums** are 5%: one pass for each share's digest, and one for each put. Deriving a segment's from its shares' would save about 1%, and was not built.

**zstd** is 7 to 8%, nearly all on text. On the events' `message`, level 1 made 235 MB/s and 0.384 of the size. Level -1 made 242 and 0.428, and level -7 made 346 and 0.636.
A hash table of 4,096 entries made 294 and 0.419, and on English 336 against 197, for a tenth more bytes. That would put a table of text at the limit of 1.1 times pyarrow's size for 2% of the CPU, so level 1 stays.

**Elsewhere.** With TLS the pair was 137 before all these changes and 111 after. With writes of 1 MB it was 51 and 49.

## Waiting for memory, a third pass

The profile was flat, and its leaves were trivial: getters, and the first read of a row. We took them for cache misses, and tried to have fewer or to overlap them.
The machine was busy, and one build's cost differed by a quarter between rounds. So each comparison ran **at the same time on the same ten cores**, or within one process.
The loads were one node with a quarter of `small-events` (31,250 writes/s, 2,500 connections, 10 tables), or with half of `two-tables` or `twenty-tables`.

| Option | Measured by | Without | With | Verdict |
|---|---|---|---|---|
| Answers encoded in one buffer for each thread, and sent around Netty's queue | Samples outside the kernel while answering, of about 7,000; small events | 494 | 264 | Kept |
| A flush reads 32 shares' rows into the cache before it deals them out | Samples, with a coin tossed for each batch; small events, and two tables | 128, 256 | 99, 223 | Kept |
| That, with columns and dictionaries that start near their final size | CPU for 87 MB of small events, with both builds taking turns in one JVM | 586 ms | 529 ms | Kept |
| A merge reads 64 runs ahead, and sorts longs made of the keys' bytes after their common prefix | The same | 986 ms | 782 ms | Kept; the same bytes come out |
| The protocol loop reads 128 shares ahead | A coin for each batch, as above | 333, 234 | 300, 289 | No |
| A connection's answers are held for up to 110 ms, to share a `send` | Cores, and ack p50; small events | 0.75, 0.19 s | 0.70, 0.26 s | No |
| Huge pages for direct buffers, by glibc's tunables | Cores; two tables | 0.888 | 0.888, 0.893 | No |
| Jackson, Avro, commits and the S3 client are left to C1 | Cores, and C2's part; twenty tables | 0.671, 0.058 | 0.686, 0.026 | No |
| C2 compiles with no uncommon traps and fewer loop passes | The same | 0.671, 0.058 | 0.673, 0.043 | No |
| The JVM's usual inlining, or forced inlining of the row buffers | CPU for flushing 78 MB | 357 ms | 351, 384 ms | No |

What was kept, together:

| Load | Node cores before | After | Ack p99 before | After |
|---|---|---|---|---|
| Small events, with cores to spare | 0.99, 0.89, 1.08 | 0.96, 0.82, 1.01 | 0.29, 0.28, 0.30 s | 0.28, 0.27, 0.29 s |
| Small events, short of cores | 0.88, 0.85, 0.90 | 0.85, 0.83, 0.88 | 0.82, 0.35, 0.36 s | 0.84, 0.38, 0.40 s |
| Two tables, short of cores | 0.98, 0.85, 0.87 | 0.96, 0.81, 0.85 | 0.68, 0.40, 0.37 s | 0.53, 0.45, 0.41 s |

That is 6% for small writes when cores are free, and 2 to 3% when they are short. We do not know why p99 was worse in five of the six pairs that were short.
Stored bytes and puts were the same, and peak memory moved both ways. These runs end before compaction begins.

**Three wrong turns.** The bare `send` had [once been dismissed](reading-in-step-with-the-log.md), by a comparison across two rounds that could not show 3%. Huge pages seemed to save a tenth in a run that
started a minute after its control, and the usual inlining an eighth in a first pair. Neither survived a repeat. And the merge's first read-ahead, a loop over each run's lines, reached only 845 ms.
Four reads with no branch did better, presumably since a wrongly guessed branch ends the overlap.

**Measured and not built:**

- **Checksums taken while the bytes are in the cache.** A put's CRC reads its body from memory at 14 GB/s, and the same CRC just after the copy into a file runs at 36. Leaving the first out took 139 of 5,100 samples from
  the store's threads, and the second cost 28 for the files alone. With the log's, the gain would be 1.6% on two tables. Every large body would have to carry its checksum through three modules. It was [built later](#sockets-blocks-and-checksums-a-fourth-pass).
- **Tickets** are 1.5% of a node on small events, and 0.4% on twenty tables. That is two insertions into large sets, and [both are needed](order-by-tickets.md).
- **Signing**, with the JDK's providers looked up once and the time cached, could save 0.5% at most.
- **Merging without sorting**, by copying row groups, would remove most of compaction. Readers would lose the order by key.

### What limits each workload

Per cent of one node, in one profile each. The first two had two nodes and 100 s of warm-up, and no merge fell in their 15 s. The third was taken 35 s after the load began.

| Work | Half of `small-events` | `twenty-tables` | Half of `two-tables` |
|---|---|---|---|
| The kernel's `send`, nearly all for acknowledgements | 32 | 14 | 12 |
| The kernel's `recv` | 8 | 5 | 9 |
| The stream threads, outside the kernel | 12 | 7 | 8 |
| The protocol loop, taking shares in | 10 | 13 | 9 |
| The rest of that loop | 8 | 13 | 4 |
| Flushes, apart from zstd | 6 | 10 | 15 |
| zstd | 4 | 5 | 10 |
| The store's threads | 6 | 18 | 18 |
| The JIT | 1 | 2 | 9 |
| Polling, the catalog, building commits, collecting and the rest | 13 | 13 | 6 |

- **`small-events`** made 34,400 writes/s per core there, and half of it is the kernel's. With 12 writes a second on a connection, nearly every write has a `recv` and a `send` of its own.
  Even holding answers, at 70 ms on the median, gave only half of what 40,000 needs.
- **`twenty-tables`** made 95 MB/s per core. For 265 the two nodes would have 0.38 cores, and their stream and flush threads alone take 0.46. Its bytes come in writes as small as those of `two-tables`, with six times the puts for each.
  Forwarding is 6%. In a profile 35 s after the start, on cores that were short, the JIT was 23% and the first merges 13%.
- **`two-tables`** has no single limit. Each byte of a frame is copied five times, three of them by the kernel, and goes through a CRC three times.

## Sockets, blocks and checksums, a fourth pass

This pass had seven vCPUs of a busy machine, and a faster processor than the earlier ones: before any change, a sixth of `fleet` on one node took 0.9 cores, and all of `small-events` 2.8.
So its figures cannot be set beside those above. Builds ran **at the same time on the same cores**. Even so, one build in two or three took 5% more on all its threads.
That was nearly all in the kernel, and we put it down to first touches of a heap that grew inside the timed window.

Of that sixth, 45% was the kernel, 9% zstd, and 6% copies and checksums. Sending acknowledgements alone was 20%. We found no design that removes one of those, and took what lay around them.

| Option | Measured by | Without | With | Verdict |
|---|---|---|---|---|
| Plain stream sockets leave Netty's channel, and are read by edge | Stream threads' cores; a quarter of `small-events` | 0.298 | 0.262 | Kept |
| A client thread with over 100 clients naps 1 ms after three turns in 1 ms | The node's stream threads; the sixth twice, then small events | 0.345, 0.319, 0.285 | 0.327, 0.307, 0.277 | Kept |
| | The generator, in the same runs | 0.95, 0.89, 0.68 | 0.88, 0.82, 0.68 | |
| A large put's CRC is taken while its bytes are in the cache | The store's threads; the sixth, twice | 0.177, 0.173 | 0.149, 0.157 | Kept; about 0.005 comes back on other threads |
| The pool keeps blocks for 15 to 30 s, while direct memory is under two thirds full | Per cent of a node in faults on new blocks; single profiles | 0.3 on one node, 2.5 on one of three | 0.1 on one node | Kept |
| A route lets writes pass once all that it holds has gone to this node | Per cent of a node in writes that took a route to itself; small events, one profile | 1.2, and their copies | Not measured | Kept |
| Tickets go in 16 at a time, three lambdas go, and a flush skips the IDs | The protocol loop; small events | 0.136, 0.138, 0.154 | 0.141, 0.132, 0.148 | Kept, though barely over the noise. Merges ran in only the second of the first pair. |
| A node's heap starts at 15% of its memory | Cores; twenty tables for 30 s, small events for 130 s | 0.80, 0.652 | 0.76, 0.626 | Kept; the 0.626 also had the next row's flag |
| The heap never shrinks | Cores; small events for 130 s | 0.652 | 0.652 | No |
| C2 with no vectors, peeling, unswitching or split ifs | C2's cores; twenty tables | 0.110 | 0.106 | No |
| Trap limits of 1, not 0 | The protocol loop; the sixth, twice | 0.116, 0.129 | 0.106, 0.121 | No; see below |
| | The node, in the same runs | 0.81, 0.92 | 0.77, 0.87 | |

What was kept, together, in three pairs each. The later build also has an hour of other changes, mostly to takeovers and overload. Every promise held, and stored bytes, ack p50 and the time to be visible did not change.

| Load | Node cores before | After | Saved | Ack p99 before, s | After | Largest node before, GB | After |
|---|---|---|---|---|---|---|---|
| A sixth of `fleet`, one node, no import, 15 s | 0.95, 1.16, 1.24 | 0.89, 1.04, 1.17 | 6, 11, 6% | 0.30, 0.29, 0.31 | 0.28, 0.29, 0.35 | 1.1, 1.1, 1.2 | 1.4, 1.2, 1.4 |
| Half of `two-tables`, one node, 25 s | 0.59, 0.65, 0.62 | 0.53, 0.61, 0.57 | 10, 7, 8% | 0.26, 0.27, 0.26 | 0.26, 0.26, 0.26 | 0.6, 0.8, 0.8 | 0.9, 0.9, 0.9 |
| A quarter of `small-events`, two nodes, 60 s | 0.98, 0.93, 1.13 | 0.87, 0.85, 1.01 | 11, 9, 11% | 0.27, 0.27, 0.27 | 0.28, 0.27, 0.27 | 1.1, 1.1, 0.8 | 1.0, 0.9, 0.9 |
| `twenty-tables` | 0.79, 0.87, 1.39 | 0.76, 0.79, 1.32 | 4, 10, 5% | 0.28, 0.29, 0.31 | 0.27, 0.28, 0.32 | 1.3, 1.2, 1.6 | 1.0, 1.2, 1.4 |

**The bare socket.** Netty 4.2 polls by level, so the kernel looked at each socket again a turn after it was read, when it was cold. And a read passed some twenty objects, each a miss.
The link that replaces them also took over the bare `send` and the packed reads. TLS and systems without epoll keep Netty's channel, and gain nothing. One trap: a handle of our own has no pipeline to catch
an `OutOfMemoryError`, so it must do that itself.

**The client's nap** is real for a gateway, but for the node it only removes an artefact. On loopback the node's `send` pays for waking the client's thread, which was 5% of the node in one profile and 1.3% in another after the change.
On a network it never paid that.

**Checksums** were set aside in the last pass, as every body would have to carry one through three modules. It turned out that the buffer itself can. A segment's comes from its shares' digests, by arithmetic,
so the store now also refuses rows that changed in memory after they were logged.

**Blocks.** A node's tables flush on the same ticks, so at 250 MB/s its buffer swings by 450 MB, and the pool kept 200. The rest was freed and faulted in again on every tick.

**The route** was a fault, found in a profile. A write went straight to a local bucket only if that bucket's route was empty, and a write on the route stayed there until it was acknowledged.
So a bucket that moved here under load never had an empty route again, and all its rows were copied to the heap.

**The heap.** Of its 4 to 5%, about 1.5 is fewer collections. The rest is page faults that now come before the timed window, and that a long-lived node pays once either way. It costs up to 300 MB of resident memory on a node of 4 GB.

**Trap limits of zero are not free**, as [we had thought](../runs/fleet-kill.md). In the profiles, compiled code allocates every capturing lambda through a call into the JVM, 0.9 to 1.3% of a node, and `checkIndex` is a call. It seems that
C2 drops the intrinsics that rest on a trap. A limit of 1 looks worth 2 to 4%, once the page faults are allowed for. But it lets a takeover throw compiled code away again, and only the whole of `fleet-kill` can price that.

**Not built:**

- **Files that will be merged could skip zstd.** That would save about 4% of `twenty-tables` and of `small-events`, by their profiles. But the newest minute of such a table would be far larger than pyarrow's, and all of it if upkeep is off.
- **Small store requests on the protocol loop** would save about 400 of a node's 1,400 wake-ups a second, under 1%, and would put TLS handshakes on that loop.
- **Sending long values from the log's chunks** would save 2.4% of copying, and cost an estimated 1.3% in buffers and colder checksums.

## What limits `fleet`

On 32 vCPUs the generator takes 12.7, the nodes 12.5 and the store 4.1. In the good runs the full 1.5 GB/s holds until the import starts, and the machine then has no idle core, so
no run counts. A write costs the generator about as much as it costs a node, and mostly in the same places: 40,000 connections that each carry four writes a second leave
nothing to batch.

## Requests

A quiet table's commit is five puts while somebody polls it: data, manifest, manifest list, metadata and head. 288 of them, every 3 s, are 480 puts a second before the log's
100 and the busy tables' 120. Getting the whole under 500 needs a flush every 5 s or more, which breaks the 5 s aim for visibility and leaves a takeover no room in the 10 s.
We kept the time at first; [cheap-commits.md](cheap-commits.md) has what came later.
Segments close every 60 ms, not every 25. An acknowledgement waits for all earlier segments too, and by arithmetic on a uniform 50-200 ms the median is the same to within 10 ms
from 40 to 70.

## The import workers were part of it

A profile of the generator during an import put 26% in Iceberg's stock writer and S3 client (Hadoop's XML parsed for each file, a SHA-256 of each chunk), and 19% in the JIT, much of it for them.
Bench's workers now use Firth's own encoder and S3 client, as `firth import` does. On a sixth of `fleet` the generator went from 2.6 cores to 2.1, and the import from 12.7 s to 6.9 s, in one run each.
Stock writers are still tested by the audit and the end-to-end tests, and the checker still reads every row with Iceberg's library.
