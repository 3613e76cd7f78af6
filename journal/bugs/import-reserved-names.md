# An import makes columns whose names engines reserve

**Found by** the test of the fixes to rows, on 0.4.0 too. **It is open,** and no fix was tried.

A file with a column `__filename` becomes a table that PyIceberg cannot scan.

**Cause:** [the fix for added columns](added-columns-with-reserved-names.md) keeps its list of names where only writes see it.

**To try:** refuse those names wherever a table gains a column, and name the option that renames or skips one.

**Test:** `test_an_import_makes_no_table_that_pyiceberg_cannot_read`, expected to fail.
