# The repeat of a dict with None for a dropped column got `id_reused`

**Found by** the test that checks a record of requests, on 0.4.0. A table rescued bad rows, and a column was dropped. An open Python writer's next write was acknowledged, the same call again was refused, and `written` was false.

**Cause:** a write that was made before the writer knew of the drop is converted again without its None, and is stored as a good row. A fresh call does not fit, and goes as typed JSON, which the node compares as a bad row.

**Fix:** when typed JSON gets `id_reused`, `Repeats` also has it compared as it would have been converted again. The ID is known to be used by then, so that adds no rows.
Rescuing the first try as well would mark a row bad that had fitted when it was written.

**Cost:** at most one more comparison for such a refusal, or two if the table has floats.

**Test:** `test_a_write_that_was_taken_without_its_null_for_a_dropped_column_stays_a_duplicate`.

**Not reproduced:** a fuzzer once saw Java refused alike. Java's encoder leaves out no unknown null, so its cause is another.
