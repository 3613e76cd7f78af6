# The start of a damaged line passed as a good row

**Found by** the test of the clients, on 0.4.0. In a table that rescues bad rows, `{"k":"r","stop":{"floor":1}},"km":2.5}` gave two rows. The first lacked `km`, and was not marked as bad.

**Cause:** lines are read as one run of objects until that fails. A stray brace ends an object early, and the failure came only after its row was taken.

**Fix:** a row is taken back if anything but another object follows it on its line, and the line is then judged whole. Reading every line twice was not built, since it would refuse objects that span lines.

**Cost:** a line that ends in a comma is now one bad row, where it was a good row and a bad one. The retry of such a write of 0.4.0 is compared [as that release read it](../decisions/protobuf-straight-to-rows.md).

**Test:** `ConversionTest.noPartOfALineWithAStrayBracePassesForAGoodRow` puts a brace at each place outside the strings. It fails on 0.4.0.

**A stray `}{`** still let the start of its line pass, in 2 of the 900 damaged bodies of the test of this fix. What follows a row must now start as an object does, with a name or a closing brace. An import with `--max-bad-rows` had the whole bug, and has the same rule.
Braces that leave two valid objects cannot be told from two rows.
`aStrayPairOfBracesMakesItsLineOneBadRow` and `DamagedRowsTest.strayBracesLetNoPartOfARowPass` show both.
