# Dicts with a dropped column starved good writes

**Found by** the check of the clients' fixes. After one column was dropped, every second of 3,000 dict writes still filled it, and 1,389 of the 1,500 good ones gave up with `unavailable`. As frames, all good ones passed.

**Cause.** Python converts the good dicts for the new columns, and leaves the misfits at the old revision, since one may be a repeat and only its owner can tell.
A node takes any outdated batch for one that its sender will convert and send again. So that nothing overtakes it, it ends the stream at the next batch of another revision. Each misfit thus cost a new stream, a backoff and the whole backlog.

**Fix.** The sender says that a misfit is `final`. The node then answers it as a duplicate or refuses it for good, and the stream goes on. A misfit stays one even if its column comes back, because later writes may have passed it by then.

**Options not taken.**
- Fail misfits in the client. A true repeat would be refused, though its rows are in the table.
- Ask about all misfits first, on a stream of their own. The rest of a write that an earlier release began could then overtake.
- Send them as frames, with no revision. The old batch can fit the new columns by name where the dicts do not, and would be written with other values.

**Test:** `test_a_backlog_of_them_holds_up_no_good_write` holds the writer back until all its writes are queued. Without the word `final`, 257 of 300 good writes give up within 10 s, and 1,354 of 1,500 within 30 s.

An earlier test left it to a race how many of 1,500 misfits got in, with a limit of 10 s. Sometimes only 165 did, but all of them take 11 s, so it could fail by chance. Its first replacement had 300, which the check of it found looser. In six runs of the old test 92 to 469 got in, so the case with its limit has 500, and also a misfit that `write` itself refuses.
The 11 s are not CPU: about nine pairs pass in each log segment. Having misfits use up their grants changed nothing, and was dropped.

**Cost:** one more word in the protocol of Arrow batches.
