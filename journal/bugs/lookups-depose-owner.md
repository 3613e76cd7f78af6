# A burst of lookups of a wide table deposed its node

**Found** by the test of the operator's tools: 8,000 calls of `GET /api/tables/T` on 500 columns made the node stutter and give its buckets up.

**Cause.** Each call printed, parsed and walked the schema on the loop.

**Fix.** A revision is printed once, off the loop. Answers are printed eight at a time, since they count against the budget only once they are sent. Two other calls had the same fault: a table's bucket map is now a view of what callers share, and the list of tables waits its turn with the catalog's reads.
We did not put lookups in that queue. It refuses past 2,048 callers, and a fleet that reconnects has more.

**Test.** `WideLookupsTest`. The two other calls have none.

**Cost.** Two more hops between threads for each such answer.
