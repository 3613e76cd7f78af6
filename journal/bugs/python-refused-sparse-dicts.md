# Python refused a small write to a wide table as too large

**Found by** the test of the clients. 5,000 dicts of two fields, 140 kB as JSON, went to a table of 1,000 doubles. HTTP took them. Python's writer raised `too_large`, and its spool set them aside.

**Cause.** The client built an Arrow array for every column, and a null takes as much room there as a value: 40 MB in all.

**Fix.** It converts only the columns that the rows name, and the required ones. That alone does not help rows that each name another column, or a wide struct. So dicts that are still too large as Arrow go as typed JSON, once they have passed the usual checks.

Writes with up to 4,096 such nulls keep all columns. Otherwise single rows with optional fields would each need a new schema in their stream.

**Cost.** A write that is too large in both forms is printed before it is refused. One that is small only as JSON, and too large as rows, is refused by the node and not at the call. Dicts that name all of a wide table's columns between them still take their dense size in the client's memory for a moment.

**Tests.** `test_sparse_dicts_are_not_too_large` and `test_many_dicts_fill_only_the_columns_that_they_name`.
