# `firth scan` failed on a condition on a required UUID or double

**Found by** the test of the operator's tools, on 0.4.0. With `--count`, or `--select` of other columns, it ended in a stack trace. So did `n<10000000000` on an `int`.

**Cause:** the scan relied on its filter to bring the condition's columns into the projection. Iceberg drops a part of a filter that is always true, and the column with it.

**Fix:** the scan selects those columns itself, at no cost.

**Test:** `test_scan_answers.py::test_conditions_that_iceberg_simplifies_or_overflows_hold`.
