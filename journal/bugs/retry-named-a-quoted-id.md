# A write was told to retry under another ID than its own

**Found by** the check of clients' records against the promises, 63 times. For `Idempotency-Key: "w:1"`, a 503 gave the `id` with its quotes, and the later 200 without them. A program that retried through `?id=` or Flight with the first answer's ID could have doubled its rows.

**Cause.** A node first asks whether the table has the ID with its quotes, as 0.3.0 stored it. If that question had to be retried, its answer went to the client as it was.

**Fix.** Such an answer now names the write's own ID. One that finds the old spelling still names that, since the rows are stored under it. It costs nothing.

**Test:** `BackpressureTest.aWriteWhoseIdIsInQuotesIsToldToRetryUnderThatId`, which fails without the fix.
