# After an erasure, filters missed other rows that held NaN

**Found by** the test of the operator's tools, on 0.4.0. Spark's and Polars's `heat > 100` gave another robot's NaN before an erasure, and not after it.

**Cause:** Iceberg's writer gave the copy bounds that leave NaN out. The import had omitted them on purpose.

**Fix:** it went with [the second writer](erasure-changed-unsigned-values.md), before this bug was reported, at no further cost.

**Test:** `ForeignFileErasureTest.aCopyWithANanHasNoBounds`.
