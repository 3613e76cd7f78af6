# After an erasure, Spark's filters on UUIDs found no rows

**Found by** the test of upkeep, erasure and engines, on 0.4.0. Seven of seven queries for other robots' rows were wrong, and a `DELETE` by UUID deleted nothing.

**Cause:** Iceberg's writer gave the copy bounds of UUIDs in Parquet's order, and Iceberg's Java reader takes them in another. They were removed from the manifest, but not from the footer.

**Fix:** copies come from [the import's writer](erasure-changed-unsigned-values.md). One class, `StandardChunk`, now describes every chunk that an import or such a copy has, and it holds the rule for UUIDs. There is no further cost.

Copies that 0.4.0 made stay misleading. Spark's writer makes the same bounds, so a rewrite by Spark does not mend them. An import of the rows does.

**Test:** `ForeignFileErasureTest.filtersOnUuidsStillFindEveryRow`.
