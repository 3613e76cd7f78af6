# One valid write ran every node out of memory, at each restart

**Found by** the test of the guards, on 0.2.0. A write of 11 million rows of 3 bytes alternated between two partitions. Its owner logged it and exited with `OutOfMemoryError`, and so did each heir.

## Cause

The encoder indexed each run of rows in 24 bytes, in arrays that grew by half. It then made an object for each run of the file in hand. Here a run is one row, so 33 MB of rows needed several hundred.

## Fix

`PartitionIndex` keeps each run as varints of its distance from the one before, which is 3 bytes for the smallest rows. The encoder reads 32 runs at a time.

The owner also found every row's partition on its main loop, to charge the share for its files. With only the first fix, another table's write waited 8.6 s. It now stops after 250,000 changes of partition, and charges for 10,000 files.

| Option | Verdict |
|---|---|
| Refuse writes with too many runs | They are valid, and logs that hold one would stay unreadable |
| Scan all rows once for each partition | No memory, but 10,000 scans |
| Join runs that lie near each other, and filter as the file is written | Helps with two partitions, and not with thousands in turn |

**Cost:** about 100 bytes for each partition of a flush, where there were none. A table takes about one write of over 250,000 runs for each flush.

**Test:** `InterleavedPartitionsTest` encodes 4 million rows in turn over 2 and 5,000 partitions, in a heap of 100 MB. Both failed before the fix. `ShareCostTest` has the charge.

## The same write got its owner replaced

**Cause.** One thread reads all the shares that peers forward, and it checked their rows too. On three nodes that shared three cores, the kernel's counts showed that thread busy for the 9 s before the owner was frozen. Its peers' pings went unanswered, so they took it for isolated. Our first guesses, pauses of the collector and a starved I/O thread, were wrong.

**Fix.** A peer's share of over 100,000 rows is checked on the pool, and its table's later shares wait behind it.

**Cost:** a copy of such a share, and its wait for the pool.

**Test:** `LongChecksTest`, which fails without the fix. The first case failed twice before the fix, and held in one run after it.
