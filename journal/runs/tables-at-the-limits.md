# Tables at the limits, on small nodes

These runs followed the fixes for [sparse writes](../bugs/sparse-write-killed-every-node.md) and [their readers](../bugs/sparse-rows-killed-their-readers.md). All shared four cores of a busy machine, so the times prove no limit.

## Ordinary rows

`RowCosts`, in MB/s of one thread's CPU time. 0.6.0 and the new code ran side by side, twice. The files' sizes were the same to three digits, and the differences are within those between runs.

| Rows, and size of a flush | Flush before | Flush after | Merge before | Merge after |
|---|---|---|---|---|
| Events, 2 kB | 33, 30 | 33, 33 | 56, 53 | 65, 64 |
| Events, 150 kB | 205, 165 | 190, 195 | 150, 125 | 150, 154 |
| Events, 2 MB | 215, 195 | 210, 223 | 160, 145 | 158, 166 |
| Events, 32 MB | 215, 189 | 224, 221 | 183, 171 | 184, 168 |
| Frames, 150 kB | 1,603, 1,684 | 1,504, 1,554 | 549, 847 | 765, 610 |
| Frames, 8 MB | 2,270, 2,249 | 2,145, 2,303 | 997, 1,013 | 1,021, 1,038 |

Small flushes of frames were about 7% slower both times, which is 7 µs for each file. `fleet` was not timed here.

## Seeds

`ExtremeTablesTest` ran about 205 seeds, most while the code was being fixed, and [six of them failed](../bugs/sparse-rows-killed-their-readers.md#what-the-property-test-found-next). The 58 that ran after the last of those fixes all passed. `test_extreme_tables.py` ran only seeds 0 to 3. On 0.6.0, seeds 0 to 2 fail. A seed takes 2 to 200 s. One of 250 lists spent over three minutes in its merges, which move the rows of such columns one at a time.

    bin/test java ExtremeTablesTest -Dfrom=200 -Dseeds=100
    EXTREME_SEEDS=3-40 bin/test python tests/test_extreme_tables.py

## The limits on writes, rows and schemas

One node of 2g. Each write at a limit was committed, and the large ones were followed. Each that was one past it was refused within 0.2 s, with the limit in its error, except as noted.

| Limit | At it: visible after | Notes |
|---|---|---|
| A write of 32 MiB | 2.3 s | One byte more got [a broken pipe](../bugs/refused-body-was-not-drained.md), now fixed. Expanded, it got 413. |
| 10,000 partitions; 500 of 5,000 columns | 2.5 s; 5.0 s | |
| A partition value of 1,024 bytes; an ID of 256 | 0.6 s | |
| 1,000,000,000 cells | 2.7 s | A follower's first row took 6.2 s |
| 8,388,608 nested values in a row | 0.6 s | |
| 67,108,864 in a write | Not reached | JSON is too long for it, and an Arrow array ends at half of it, which the reference now says. `ExtremeTablesTest` reaches it in the row format. |
| Names of 4,000,000 characters | 2.0 s | |
| 8,000,000 rows of one letter | 6.4 s | |
| 60,000 columns | **13 s** | There is no limit on columns. A table of 120,000 got 413, for its body's size once parsed. |

## Everything full at once

    python -m measure.heap all --full --cores 4 --seconds 60

One node of 1200m had 16 tables of 10,000 columns being written, 100 tables with 900 kB of properties being loaded, and was offered 15,000 connections with unfinished headers of 6 kB. The largest requests of every kind came on top. It lived, and had all 2,241,708 acknowledged rows. 57 full collections left at most 370 of 480 MiB.

Most large writes were refused meanwhile. The limit on open files kept the connections below the node's own limit, and neither write IDs, tokens nor consumer groups were filled. It was run once.
