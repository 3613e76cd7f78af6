# The latest rows lost a list whose old fields were dropped

**Found by** comparing `NAME__latest` with a query of its source after each change of schema. A struct got a new field and lost its old ones. The source then gave `{"c": null}`, and the latest rows gave null. A list of two such structs became null too.

**Cause.** A round copied only the leaves that the table has now. In Parquet, only a leaf says whether its struct is null and how long its list is, so the whole column went with its last old leaf.

**Fix.** A round also copies the dropped members of the nested columns that the table still has, so readers meet the same file as in the source. Dropped top-level columns are still left out.

Copying one dropped leaf, and only where no other is left, would save some bytes. It needs a second rule in `FileFields`, which erasures share, so I did not build it.

**Test:** `LatestRowsTest.aListKeepsItsLengthWhenAllItsOldFieldsAreDropped`.
