# The cost of the calm path

## The problem

With the flow controller, cuts and digests, `two-tables` and `small-events` [cost 8% and 5% more](../runs/measuring-flow-control.md) than release 78bd65b. They may cost 3% more.
**`two-tables` now meets that, `small-events` misses it narrowly, and `fleet` costs what it did.** The aims of 8.5 cores for `fleet`, 40,000 writes/s per core, and 90 MB/s per core on small cold nodes are not reached.

## Where it went

Both builds ran at once on six vCPUs of a busy machine, under async-profiler. There was no single cause.

| Cause | Size |
|---|---|
| There is more code, and the optimising compiler (C2) works through all of it in the timed minute | Half of `two-tables`, one node: 1,297 samples against 864, of 13,000. That is most of the gap. |
| Each write looked into two empty trees of waiters, and read the clock three more times | About 7% of the protocol loop |
| Probes, commits and calls between nodes, much of it JSON | With four nearly idle nodes, the loops take 0.47 cores against 0.38. **This remains**, and is about what `small-events` still costs extra. |

## What was kept

Each row is that change alone, from one pair unless it says otherwise. Samples compare only within a row.

| Change | Measured by | Without | With |
|---|---|---|---|
| Short rows are dealt out from a heap copy of their share | A flush, in ns for each byte: events; a small table; small events | 4.05, 4.23, 5.10 | 3.76, 3.94, 4.31 |
| | Dealing and fetching, as a part of a node on `two-tables` | 6.9% | 5.0% |
| C2 leaves commits, membership and their libraries alone | Half of `two-tables`: the node's cores, and C2's | 0.797, 0.084 | 0.750, 0.054 |
| | Two cold nodes at 19 MB/s each: CPU-seconds up to 90 s into the load | 82 | 72 |
| | The same in their fourth minute: the nodes' cores, and their loops' | 0.531, 0.118 | 0.514, 0.124 |
| A write's digest is taken after its copy into the log | Samples while appending, of 11,000 | 579 | 529 |
| Together: the loop fetches 128 requests before it takes them in, skips a ticket lookup and a clock reading, and joins checksums by multiplying | The loop's samples, small events | 2,492 | 2,249 |
| The signer keeps its algorithms and the time's text | Before only: looking them up was 0.3% of a node | | Not measured |

The list of classes that C2 leaves alone was narrowed after those runs, to keep loops over manifests and rows out of it. It makes the loop about 5% dearer for good, and C1 works a little more.
Its gain is a young node's, so a run of hours would show a small loss.

## What was not

| Option | Result |
|---|---|
| C2 only for the code of rows and writes | The cold nodes' second minute took 0.57 cores for 0.67, but their loop and store threads a quarter more, for good |
| No C2 at all | 0.61 cores in that minute, and 74 CPU-seconds up to its end for 105. Rows and streams then cost a quarter more. |
| Lifting the exclusion later | Not built. A method that C2 has once refused stays refused. |
| Trap limits of 1, not 0 | Checking rows is a quarter faster, but the node takes 0.834 cores for 0.836. After a kill, each survivor threw away compiled code about 200 times. |
| Huge pages for direct buffers, with one arena that grows by 64 MB | 0.823 cores for 0.831 |
| Five other settings of zstd's table, window and shortest match | None was faster |
| The faster compressor for pages of numbers | 663 samples for 727, of 14,000 |
| No fetching ahead in a flush, now that rows are copied | Small events take 5.6 ns a byte for 4.3, so it stays |

## The JVM's flags

Two cold nodes at 19 MB/s each, from 30 to 90 s, with four builds at once. Equal builds differ by about 3%.

| Back to the JVM's default | Cores with ours | With the default |
|---|---|---|
| Inlining | 0.52 | 0.79 |
| No huge pages | 0.61, 0.64 | 0.70, 0.66 |
| Loop unrolling | 0.61, 0.64 | 0.64, 0.65 |
| Object headers | 0.61, 0.64 | 0.63, 0.64 |
| C2's thresholds | 0.52 | 0.52, with the loop and store threads 15% dearer |
| C1's thresholds; `MetaspaceSize`; `GCTimeRatio` | 0.58 | 0.58; 0.60; 0.56 |

The last row and the headers show no gain at this load. None was removed: they were chosen under a heavy load, and were not tried under one again.

## Against the release

The commits took turns on a 32-vCPU VM that ran nothing else. The first two workloads ran side by side, on 12 and 20 vCPUs. Every run held its promises and counts.

| Workload | Commit | Node cores of 78bd65b | Of the commit | Medians | Protocol loops |
|---|---|---|---|---|---|
| `two-tables` | 755ac38 | 1.54, 1.58, 1.42 | 1.54, 1.56, 1.48 | -0.4% | 0.18, 0.20 |
| | 3837530 | 1.51, 1.52, 1.58 | 1.43, 1.49, 1.49 | -2.1% | 0.18, 0.19 |
| `small-events` | 755ac38 | 4.03, 4.14, 3.80 | 4.20, 4.23, 3.98 | +4.2% | 0.65, 0.74 |
| | 3837530 | 3.94, 3.94, 4.14 | 3.94, 4.08, 4.09 | **+3.7%**; the means differ by 0.8% | 0.64, 0.74 |
| `fleet` | 42eda73 | 11.79, 11.73, 11.64 | 11.66, 11.60, 11.91 | -0.6% | 2.05, 2.22 |

755ac38 lacks the digest's new place and the row after it above. The tenth that those saved of one node's loop does not show on four nodes, and we do not know why.
The slowest ack on `small-events` was 1.1 to 2.0 s, against 0.5 to 1.4 s. `fleet`'s ack p99 was 0.90, 0.70 and 1.49 s, against 0.78, 0.82 and 0.71 s.

### Killing the hottest node

`fleet-kill`, in turn on one such VM. In every run but the one that held, the nodes waited longer for a core than they ran, so those do not count towards a figure per core.

| Commit | MB/s | Node cores | Slowest ack | Others' ack p99 | Slowest to be visible | Verdict |
|---|---|---|---|---|---|---|
| 78bd65b, on a host short of CPU | 1,213 | 12.0 | 26.8 s | 13.0 s | 6.9 s | **Broke P6** |
| 78bd65b | 1,424 | 13.7 | 19.0 s | 6.8 s | 6.7 s | **Broke P6** |
| 78bd65b | 1,499 | 13.1 | 7.9 s | 3.3 s | 6.8 s | Held, and counts |
| 2ca84e23 | 1,459 | 13.0 | 17.7 s | 9.7 s | 7.4 s | **Broke P6** |
| 2ca84e23 | 1,483 | 13.2 | 15.01 s | 7.6 s | 6.6 s | **Broke P6** |
| 2ca84e23 | 1,442 | 13.2 | 18.3 s | 13.8 s | 6.7 s | **Broke P6** |

The cause was not traced. Takeovers are among the code that C2 now leaves alone, and no run under a kill compares that with and without.

## What lies between `fleet` and its floor

Of 11.7 cores, 4.5 are the kernel's. In a profile of a sixth of it, sending acknowledgements is 18%, sending to the store 11%, zstd 10%, receiving 7%, and copying and summing rows 7%.
No other item of ours is over 4%. The protocol loop mostly waits for memory: a write's ID, its ticket and its rows each miss the caches. 8.5 cores would take about half of the Java that is left.
Next we would give probes and calls a binary form, and keep each writer's highest number in one place, so that a new ID needs one lookup and not three.
