# A folder's marker stopped upkeep and listings

**Found by** a second test of the operator's tools, on 0.2.0. The empty key `catalog/tables/`, as copying tools write it, could not be parsed as a table's name.

**Cause.** Every caller of a list took each key for one of its own.

**Fix.** Whole lists leave out keys that end in a slash, which Firth never writes.

**Test:** `DamagedHeadTest.theMarkersOfFoldersAreNoTables`.
