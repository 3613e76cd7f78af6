# Followers of rows from before a new column ended a node

**Found by** the test of the guards. 500 followers read 24 MB of rows from before a new column, while the store stalled for 2 s. A node of 2 GB ran out of heap.

**Cause:** when the stall ended, all reads got their rows at once. Each copied its page and queued it to be brought to the new schema. A page was counted only after that.

**Fix:** at most 16 MiB of rows from files are projected at a time. A read that finds no room lets go of its rows, waits, and asks the cache again.

| Option | Verdict |
|---|---|
| Refuse a read that finds no room | One refused bucket fails a read of many, so followers could starve each other. Not built. |
| Take the room before reading | One table's slow files would hold up all others. Not built. |
| Wait with the rows in hand | They would outlive their cache, in no budget. Not built. |

**Cost:** a read that waits asks for its rows twice, and the metric of bytes read from files counts both.

**Test:** `LogReaderTest`.
