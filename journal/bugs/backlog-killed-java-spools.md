# A backlog ended a Java robot's spools

**Found by** the test of the clients. A robot with a heap of 256 MB came online with 23 MB in each of six spools. `OutOfMemoryError` ended five of the senders' threads, and nothing reported or restarted them.

**Cause.** Each spool had 16 MiB of stored bytes under way, and kept them as maps, which are many times larger.

**Fix.** A process's spools share a 64th of its heap, in stored bytes, and each may always send one write. If memory runs out all the same, the sender halves its window, says so in `flush`, and tries again.

**Cost.** With less than 1 GB of heap for each spool, a backlog has less under way. At 256 MB, one spool has 4 MB.

**Test:** `SpoolBacklogTest`.
