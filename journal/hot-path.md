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

## What limits `fleet`

On 32 vCPUs the generator takes 12.7, the nodes 12.5 and the store 4.1. In the good runs the full 1.5 GB/s holds until the import starts, and the machine then has no idle core, so
no run counts. A write costs the generator about as much as it costs a node, and mostly in the same places: 40,000 connections that each carry four writes a second leave
nothing to batch.

Next to try, by the profile: the generator's garbage and its JDK HTTP readers; io_uring for the acknowledgements; handing large incompressible values from the log's
chunks to the socket without the last copy (3%); and an ahead-of-time cache for the JIT.

## Requests

A quiet table's commit is five puts while somebody polls it: data, manifest, manifest list, metadata and head. 288 of them, every 3 s, are 480 puts a second before the log's
100 and the busy tables' 120. Getting the whole under 500 needs a flush every 5 s or more, which breaks the 5 s aim for visibility and leaves a takeover no room in the 10 s.
We kept the time at first; [cheap-commits.md](cheap-commits.md) has what came later.
Segments close every 60 ms, not every 25. An acknowledgement waits for all earlier segments too, and by arithmetic on a uniform 50-200 ms the median is the same to within 10 ms
from 40 to 70.

## Not built

Two trade-offs have only arithmetic behind them. A log per bucket would make `fleet`'s 1,920 buckets cost some 15,000 puts a second, against 100. A file per bucket would make
each busy table's flush 64 files, against one per node; compaction's sort by key gives one robot's query most of the same benefit later.

## The import workers were part of it

A profile of the generator during an import put 26% in Iceberg's stock writer and S3 client (Hadoop's XML parsed for each file, a SHA-256 of each chunk), and 19% in the JIT, much of it for them.
Bench's workers now use Firth's own encoder and S3 client, as `firth import` does. On a sixth of `fleet` the generator went from 2.6 cores to 2.1, and the import from 12.7 s to 6.9 s, in one run each.
Stock writers are still tested by the audit and the end-to-end tests, and the checker still reads every row with Iceberg's library.
