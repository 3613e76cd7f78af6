# A large repeat was refused after a new column

**Found by** the test of the record of requests, on 0.4.0. A write of 31.5 MiB was acknowledged, the table got a ninth column, and the same request then got a final 413.

**Cause:** each row's bitmap grew by a byte. The first try's schema was not tried, since a later schema with more columns was thought to take all its writes.

**Fix:** `FirstTries` now reconsiders `too_large` in every table, and not only in those with rules. It asks the owner for the first try's schema, and compares the rows in that. Trying every earlier schema was not built, since it would convert 32 MiB for each.

**Cost:** a write that is too large makes one more call to its owner. A client that encodes its own rows, and refuses them for their size, is not covered.

**Test:** `TrueRetriesTest.aWriteThatANewColumnTakesPastTheLimit`, which fails without the fix.

## Two leads of the same test

The owner is asked about an ID by having seven empty rows compared. If the first try was just those rows, the ID passed for new, and a refused write added its columns. A second question now follows an acknowledgement. `otherRowsUnderTheIdOfEmptyOnesAddNoColumn` fails without that.

A write of no rows gets 200 with no parts, whatever its ID. That is unchanged: it stores nothing and uses no ID.
