# Many reads of a part's bad rows exhausted a node's heap

**Found by** the test of floods. 120 connections read one part's 7 MB of bad rows, and a node of 1200m ran out of heap in three runs of three. It survived 30 connections. 0.4.0 has the fault too.

**Cause:** each request fetched and parsed the whole list, and nothing limited how many did so at once.

**Fix:** a node reads two lists at a time, and the others wait their turn. A list whose client has hung up by then is not read. The node then survived the same flood, once with a stall of the store and once without. Writes to another table waited under 1 s beyond the stall.

| Option | Verdict |
|---|---|
| Count the bytes, as for inputs | A part's record has the number of its bad rows, but not their size |
| Refuse a third read | Would refuse a program that fetches a few small lists side by side |

**Cost:** a program that fetches many parts' lists at once gets two per round trip to the store from each node. Firth's clients fetch one at a time.

**Test:** `AmendingTest.manyReadsOfBadRowsTakeTurnsAndAreAllAnswered`. It first expected two requests to a stalled store, and then at most ten, but both underrated the hedges. 50 callers make 18 requests in 5 s, against 114 without the limit, so it now requires fewer requests than callers. No test covers the client that hangs up.
