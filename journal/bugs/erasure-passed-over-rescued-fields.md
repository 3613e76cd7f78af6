# An erasure passed over rescued fields

**Found by** using `firth.unknown-fields=rescue` as it is meant. Senders began to send `email`, which went into `_rescued`, and the column was added later. An erasure of one address reported `erased`, and the table still had `{"email":"ann@x.org"}`.

**Cause.** An erasure looked for rows that may match in `_bad_row`, but not in `_rescued`.

**Fix.** Such a row is an obstacle too. Erasing it unasked was the other choice, but the count that a user takes beforehand would not have shown it.

Most rows of such a table may have some rescued field, so the rule for bad rows would have named far too many. `_rescued` must have a name that the column has had, and for `=` the value too. A field that was sent under another name, or as an unknown number of protobuf, is still not noticed.

**Test:** `ErasureTest.soIsARowWhoseFieldWasRescuedBeforeItsColumnCame`.
