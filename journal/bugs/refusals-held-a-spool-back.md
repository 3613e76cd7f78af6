# A few refused writes a second held a spool's good rows back without limit

**Found by** the test of the clients. Old firmware sent a dropped column in five of its ten writes a second. Each spool, in Java and Python, set aside 0.75 writes a second, so its good rows were 108 s old after two minutes.

**Cause.** Each refusal cost four calls in a row on the sender's only thread: a look at the table, a check that it takes writes, a question about the ID, and that check again.

**Fix.** The sender reads what its window has room for, and one look at the table serves all those records, as they were written before it. Refusals that have ended share one question and one check. So a backlog makes each refusal cheaper. The question about IDs also covers rows that the table once rescued, which had a call of its own.

**A wrong guess.** The first version halved the calls and no more. `written` took only one ID without a key or a bucket, and the client's fallback, which halves a refused list, hid that. The test that counts calls showed it. Grouping by bucket in the client would need the hash of keys in Python, and a call for each bucket. So the node now asks each ID's home, as it did for one.

In the same test, good rows were then 1 to 3 s old throughout, and refusals were set aside as fast as they came.

**Cost.** Against nodes of 0.6.0, a refusal still takes two calls.

**Tests:** `SpoolRecoveryTest.manyRefusalsShareAFewCallsAndAStoredWriteIsNotAmongThem` and `test_many_refusals_share_a_few_calls`. Both counted over 400 calls for 100 refusals before.
