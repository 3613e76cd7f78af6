# A write under a rate limit never gets its refusal

**Found by** the test of the fixes to the server, on 0.4.0 too. **It is open,** and no fix was tried.

An HTTP write for a dropped column, of more than a second of its token's rate, gets 429 on every try and never 400.

**Cause:** comparing it with a possible first try spends its bytes. `Caller.countRefused` then counts them again, and finds the rate exceeded.

**To try:** count each request's bytes once.

**Test:** `SecurityTest.aWriteForADroppedColumnIsRefusedThoughItTakesItsWholeRate`, expected to fail.
