# After an erasure, Kafka's search by time was far too early

**Found by** the second test of the clients. After any erasure, `offsets_for_times` was too low by up to 334 of 360 records with true timestamps. Release 0.4.0 was exact.

**Cause:** [an earlier fix](read-up-to-a-time-missed-records.md) stops the search at a record that is stamped over 10 s before the time, and takes it for a backlog. That assumes a start within seconds of the time. An erasure keeps only about 20 marks of times, so the start can be hours early.

**Fix:** the 10 s count from the time of the mark. Such a search can outlast a request's 4 s, so the node remembers how far it came, and the client's next try goes on from there.

A bisection would be faster, but timestamps are in no order, so it could skip records.

**Cost:** the search reads all rows since the mark. Among those it skips a backlog that is stamped after the mark and was written after the time, as Kafka does. No test covers a search that takes several requests.

**Test:** `test_followers_pass_erased_rows_also_at_the_end_of_a_bucket`.
