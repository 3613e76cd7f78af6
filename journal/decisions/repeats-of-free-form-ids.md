# Repeats under UUIDs stopped a small node

**Problem.** One node of 1,500 MB took 50,000 small writes a second, with no fault. A sixth of those under UUIDs were sent again 10 to 50 s later. After 30 s, goodput fell from 2.8 MB/s to under 1, and writes waited up to 90 s.

**Cause,** from the code and from when it began. A recent write's details take about 70 bytes, so the budget for IDs held some 20 s of them. An older repeat is compared with its digest on the store.
UUIDs are scattered, so each needs a block of every run of digests, and those reads are limited to 64 at once. A stream's later writes wait behind its repeat.

| Option | Verdict |
|---|---|
| More reads at once | Not built. Thousands of repeats a second, times several runs, is more than a new S3 bucket serves. |
| Evict numbered writers' details first | Not built. By arithmetic, the rest would still hold under 40 s. |
| Let later writes pass a repeat | Not built. Repeats would still arrive far faster than they are answered. |
| **Keep only the ID and its digest when details are evicted** | Chosen. That is 24 bytes, for up to two minutes, and goes before any filter does. |

One run each, on six cores that other work was using too.

| Code | MB/s | Ack: median, p99, longest | Reads a second |
|---|---|---|---|
| Before | 1.2 | 12 s, 85 s, 90 s | 778 |
| 28 bytes, for one minute | 2.7 | 0.30 s, 9.6 s, 14.6 s | 151 |
| 24 bytes, for two minutes | 2.8 | 0.28 s, 0.54 s, 2.6 s | 156 |

The second run fell behind only in its last 10 s, when we had started simulations on the same cores. So we do not know what the last step gained. The third kept every promise.

**Left.** Repeats that are older than memory holds still cost several reads each, and a steady flood of them would end as the first run did.
In that run, readers also saw rows up to 98 s late, though the node logged no slow commit. We did not find out whether the node or the benchmark's readers were at fault.
