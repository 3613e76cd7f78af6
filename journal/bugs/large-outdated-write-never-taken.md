# A large write was never taken after a column was added

**Found by** the check of the clients' fixes. On an idle node of 1,200 MB, an open Python writer's write of 30 MiB was refused for lack of memory until the writer gave up.

**Cause:** since [streams read ahead](dropped-column-starved-good-writes.md), a batch that waits for its turn was counted both as a message and as held rows, after the question to its owners had been charged too. The stream ended before the client heard that it should convert the write again.

**Fix:** until a message is finished, only the larger of it and its rows counts. The rows are charged before the owners are asked.

**Cost:** none.

**Test:** `InboxTest` shows the count. No test covers the order of the two charges.
