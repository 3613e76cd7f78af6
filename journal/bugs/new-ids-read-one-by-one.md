# Past the memory for IDs, a stream's new writes read the store one by one

**Found by** the check of clients' records, with millions of write IDs and no fault. At 10 million UUIDs on a node of 768m, a bucket fell from 33,000 writes a second to 170. With 16 million, 75 of 2,000 a second were answered, and waits grew without end on idle cores. Every table with such IDs gets there by age alone.

**Cause.** A write that waits behind others is looked up as it arrives, so that a stream's reads overlap. An answer from the store was kept until the write's turn. But "never seen" from a cached filter was not, and the reads for later writes evicted that filter. In its turn the write then read the store, and the whole stream waited a trip. The longer the queue, the more filters were evicted meanwhile.

**Fix.** A waiting write keeps that answer too, until it is decided. Adding the ID replaces it, as before.

**A wrong first try.** We kept the answer only for IDs at or under their writer's ceiling, to spare rising numbers the cost. But the ceiling comes from the same cached filters, and the test failed for exactly the same 155 IDs.

**Cost.** One entry in a map for each waiting write. With 3.6 million random numbers on nodes of 768m, all 2,000 writes a second are now answered, within 0.6 s, and 2.3 s after a kill. They take 1,300 reads a second.

**Test:** `WaitingNewWritesTest`. With 40,000 IDs it passed without the fix, so it has 400,000.
