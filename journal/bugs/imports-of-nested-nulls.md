# Imports failed on what lay under a null

**Found by** the second test of the clients. Both failures were loud, and nothing was lost.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A null row of a Polars `Array`, a list nulled by `when`, or a list in a null struct, in `BulkImport.write` | Arrow may keep items under a null, and its Parquet writer refuses those | They are left out first, which copies the column | `test_items_under_a_null_are_not_imported` |
| A null struct with a non-nullable member, in the Spark example | Spark puts a null in that member, and pyarrow refuses it | The example writes every field as optional, as its table has them | `test_the_example_takes_null_structs` |
