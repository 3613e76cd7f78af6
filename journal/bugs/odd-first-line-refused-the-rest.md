# One line of text refused the 50 good lines after it

**Found by** the test of the clients. A table rescued bad rows, and a body of lines began with text. It got 400 as `application/json` and 415 as `text/plain`, which are final. So did one good line followed by an odd one, and indented lines.

**Cause.** The body's first byte decided whether it was lines.

**Fix.** A body that is not one JSON value is lines if a later line starts an object, or if its first line is a whole object.

Taken plainly, that rule makes rows of the parts of a torn array or a torn indented object, and a nested object could pass for a good row. So a body that opens as an array of objects is never lines, and after an opening brace only lines that are indented no further count. `[INFO] starting` opens no such array.

**Cost.** A strict table answers such plain text with 400 and the bad lines, in place of 415. A body whose first line is an array of objects is still refused if more follows, unless it is sent as `application/x-ndjson`.

**Tests.** `ConversionTest.anOddLineAnywhereCostsOnlyItselfInABodyOfNoStatedForm`, and `thePartsOfATornValueAreNoRows` for the limit.
