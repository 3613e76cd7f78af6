# `firth scan` skipped files in a table partitioned by truncated integers

**Found by** the test of the operator's tools, on 0.4.0, as a lead. Under `truncate(10, n)`, `n>=-2147483648` counted 0 of 4 rows.

**Cause:** Iceberg's truncation wraps around for the least integers, and gives nearly the greatest. That affects both a condition's value and a row's partition.

**Fix:** `firth scan` does not skip files by conditions on such a column. Guarding only the condition's value would still miss rows whose partition has wrapped around, which Firth refuses but an engine may write.

**Cost:** such a scan reads every file that its other conditions allow. Other engines were not tried.

**Test:** `test_scan_answers.py::test_conditions_that_iceberg_simplifies_or_overflows_hold`.
