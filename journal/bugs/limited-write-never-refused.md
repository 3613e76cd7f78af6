# A write under a rate limit never got its refusal

**Found by** the test of the fixes to the server, on 0.4.0 too. An HTTP write for a dropped column, of more than a second of its token's rate, got 429 on every try and never 400.

**Cause:** each step of a request was counted and checked by itself. Comparing the write with a possible first try spent its bytes, and counting its refusal then found the rate exceeded.
The same mistake could refuse a good write that was converted again after a change of its table, or that had a quoted ID. It also told writes to retry just after they had added their columns, over HTTP and from the Java client.

**Fix:** `RateCharge` counts a request once, at its largest size. Only its first step can be refused, and that comes before any column is added.

**Cost:** a write that adds columns counts as at least its size as sent.

**Tests:** `SecurityTest.aWriteForADroppedColumnIsRefusedThoughItTakesItsWholeRate` and `AddedColumnsTest.aRateDoesNotRefuseAWriteThatHasAddedItsColumns`. They fail without the fix.
