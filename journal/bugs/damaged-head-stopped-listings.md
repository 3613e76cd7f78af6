# One damaged head made every list of tables fail

**Found by** the tests of the guards and of the operator's tools, on 0.2.0. The error also told a token of other tables the damaged one's name.

**Cause.** A listing failed if any of its reads did.

**Fix.** A name whose head is damaged is listed, and keeps its namespace from being dropped. It may be one that was dropped, but leaving it out would invite a create. An import whose state cannot be read is left out of the list of imports.

**Test:** `DamagedHeadTest.aCorruptHeadHidesNoTableAndKeepsItsNamespace`, `CommitChecksTest.aDamagedHeadHidesNoOtherTablesImports`.
