# Forty small Arrow writes ran a node out of memory

**Found by** the test of the guards, on 0.2.0. Each write was 1,616 bytes, and 30 MB once unpacked. Pipelined, or on 40 Flight streams, they ended a node of 2g.

## Cause

A write was charged for its packed size. Its rows were charged only when the I/O thread's turn ended, after all had been unpacked, and not at all while a Flight batch waited for a grant.

## Fix

- Rows are charged as they are submitted, and while they wait for a grant. A write that is much larger than its body gets 429 if there is no room for the difference.
- A conversion that is about to pass 4 MB first waits for a turn (`Swelling`), of which there is one for each 64 MB of the budget for requests. JSON swells too, in a wide table, so the check is in the buffers and not in the Arrow reader.

Charging every allocation of a conversion was the first idea. But the largest write then needs over 100 MB, which the smallest node would refuse for ever.

**Cost:** a node of 2g converts two such writes at a time, and an I/O thread may wait for one.

**Test:** `SwellingWritesTest`.
