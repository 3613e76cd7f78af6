# A writer with an old schema still rounded a partition's double

**Found by** reading [the first fix](pyiceberg-rounds-partitions.md), and shown on real nodes. PyIceberg loaded a table, another engine dropped its `double` partition column, and the first then deleted a row.
Spark's `VERSION AS OF` that delete gave 0.10000000149011612 for another row's 0.1.

**Cause.** Only the columns of the table's current schema were compared. A snapshot names its writer's schema, and a query of that snapshot goes by it.

**Fix.** The columns of the added snapshots' schemas are compared too.

**Test.** `test_nor_can_that_of_a_writer_whose_schema_still_has_a_dropped_column`.
