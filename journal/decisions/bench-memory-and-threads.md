# Bench's own limits: the heap of its check, and the threads of its generator

## The problem

Two runs failed through bench, and not through the cluster. The check ran out of heap after about 40 million tiny writes. And for batches of 150 keys
and 220 sparse columns, the generator fell 29 s behind at 100 MB/s while it used about one core.

## The check

A share's outcome took 56 bytes, at its sender and again at its judge. Its place took 8 bytes in each file that had held it. The ledgers took about 60 more, and
every table was judged at once.

| Option | Verdict |
|---|---|
| A larger heap | A shard that is started by hand on another machine has whatever heap that machine gives. |
| Spill outcomes to disk | Not built. On one machine, the run's folder is in memory too. |
| Varints of differences, field by field | Not built. It needs an encoding for each field. |
| Store the same byte of each record together, and compress with zstd | Chosen. One small class serves outcomes and places alike. |

Tables are now judged only as many at a time as fit in a quarter of the heap. For 40.7 million made-up writes in the shape of `small-events`, an outcome took 9.1 bytes
and a place 2.2. They were kept, and all twenty ledgers were built, in a heap of 1.7 GB. That was not a run on a cluster.

One shard still judges a whole table, at up to 64 bytes a share. Judging a bucket at a time would lift that limit, but a write's visibility depends on all its buckets.

## The generator

It took a thread for each 200 MB/s or 25,000 writes/s. Nulls have no bytes, and a batch is one write however many buckets it touches, so this load got one thread for
200 million cells and 320,000 shares a second. Cells and shares now count too. The encoder also looked through every row of a write for each of its shares, and now follows a list.

On a machine with twice as many runnable threads as cores, the same load was then sent with a lag of 0.08 s at p99, by 4.3 cores. We did not measure the two changes apart.

`fleet` keeps its threads. Its generator's CPU is mostly the kernel's work for 40,000 sockets (see [generator.md](generator.md)), and none of this touches that.
