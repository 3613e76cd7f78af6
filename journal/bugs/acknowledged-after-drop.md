# Writes were acknowledged after their table's drop had been answered

**Found by** the test of the core and by the check of clients' records, on 0.2.0: in 23 of 60 drops with no fault, up to 156 ms late, and 3.4 s late with a slow log.

**Cause:** an owner said "stopped" at once, while answers still waited in its log for their segment.

**Fix:** it says so once its log is durable, so those answers have left. Refusing them would be quicker, but the log does not know whose answers it holds, and the rows may be durable all the same.
A drop [without a purge](drop-loses-last-rows.md) commits them first.

**Cost:** a drop waits for one put of each owner's log, and gives an owner 3 s to answer, where it gave 1.5 s.

**Test:** `DropStoriesTest.noWriteThatWaitsForTheLogIsAcknowledgedAfterTheDropsAnswer`.

An answer that has left, or that a paused node is about to send, can still arrive later. No protocol can recall it.
