# A position delete could keep a row through an erasure

**Found by** the test of the guards, by reading. A position delete may hold the whole row that it deletes. An erasure looked for that only in the entry's `column_sizes`, which Iceberg's spec makes optional, and so ended as `erased` beside such a file.

**Fix.** If an entry lists no columns, the erasure reads the file's footer. Taking every such file for an obstacle would have been shorter, but would stop all erasures beside an engine that writes no sizes.

**Test:** `ErasureFaultsTest.aPositionDeleteWithoutStatisticsIsNamedOnlyIfItHasItsRow`, which failed before.
