# Four leads on engines, tried

The tests of the engines and of the specs had each seen these once. The test of the clients then showed all four again.

**`truncate[2000000000]` of an `int`: fixed.** PyIceberg's filter missed a row. Iceberg's Java library computes `v - (v % W + W) % W` in ints, which overflows for a width over 2^30, and PyIceberg's does not.
Whichever value Firth stored, one of them would miss the row. So the catalog refuses such a new spec (`WideTruncationTest`, which fails without the check). A table that has one keeps working as it did, and the changelog has the step.

**Spark's `min()` gives -0.0 for 0.0: left.** Firth's bounds of zero cover both zeros. Spark takes the two for equal, so the answer is the same number to it.
Exact bounds would be worse, by our reading: the Java library orders -0.0 below 0.0, so `v = 0` would skip a file whose greatest value is -0.0.

**Spark's `DROP TABLE ... PURGE` fails a query under way: no fix in Firth.** Spark asks for a plain drop, and then deletes the files from the store itself. The catalog cannot tell that from a drop that keeps them. The manual says so.
Iceberg 1.12 has a setting of Spark's, `rest-catalog-purge`, which leaves the purge to the catalog. Spark reads it only from its own options, so a node cannot send it, and the manual's command now has it.
`test_sparks_purge_leaves_the_files_of_a_query_under_way` passes with it, and is expected to fail without.

**`+49` is inferred as 49: [left on purpose](../bugs/codes-inferred-as-numbers.md).**
