# Cells without a header went into the wrong columns

**Found by** the test of the clients, in 0.2.0. **How it showed.** An engine moved a column while a `--no-header` import was open, and later parts had latitudes in `lon`.

**Cause.** Each worker matched cells by position against the table's schema as it was when that worker started.

**Fix.** The plan pins the columns' field IDs in their order. Pinning the whole schema would have broken the usual remedy for an unknown column, which is to add it and resume. An added column is null. For a dropped one, see [renamed columns](import-renamed-column.md).

**Test.** `test_cells_without_a_header_keep_the_columns_of_their_plan`. **Cost.** None.
