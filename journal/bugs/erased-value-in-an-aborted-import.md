# An erased value stayed in the note of an aborted import

**Found by** the test of upkeep and engines, on 0.4.0. An import into a new table stopped at a cell, and was aborted and run again. After that row was erased, `firth import status` still printed the cell.

**Cause.** The erasure chose imports by the table's UUID, and the aborted import had reserved the name under another.

**Fix.** It also takes every aborted import whose plan names the table.

**Cost:** each erasure reads the plans of all aborted imports once. It passes over a damaged one of another UUID, which would otherwise stop every table's erasures.

**Test:** `ActivityTest.anErasureTakesTheFailuresOfImportsThatNeverMadeItsTable`.
