# Python compared rounded repeats one at a time

**Found by** the check of the fix for [true retries](true-retries-refused.md). Of 1,500 repeats of dicts whose floats had been stored with other digits, 238 were acknowledged in two minutes. The rest, and a good write behind them, were given up.

**Cause.** Each took a lookup, a new stream and a round trip for each form, while the writer waited.

**Fix.** At such a refusal the writer looks ahead at the answers that have arrived, and has all like refusals compared together, on one stream that it keeps while writes are out. The earlier schemas are looked up once for each revision.
Writes that have not been refused yet are left out, since another form of a new write would be taken.

**Tests.** `test_a_backlog_of_them_shares_its_streams`, which was expected to fail, and `test_each_of_a_long_backlog_gets_its_own_answer`: 600 repeats in about 2 s.

**Cost.** One more form of each such write is in memory meanwhile.
