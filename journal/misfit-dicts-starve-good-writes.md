# Dicts with a dropped column starve good writes (open)

**Found by** the check of the clients' fixes. After one column was dropped, every second of 3,000 dict writes still filled it, and 1,389 of the 1,500 good ones gave up with `unavailable`. As frames, all good ones pass.

**Cause,** by reading: Python converts the good dicts for the new schema and leaves the misfits at the old one. At each misfit before a good write the node ends the stream, and the client sends its backlog again.

**No fix was tried,** for lack of time.

**Test,** expected to fail: `test_they_hold_up_no_good_write`.
