# An import made columns whose names engines reserve

**Found by** the test of the fixes to rows, on 0.4.0 too. A file with a column `__filename` became a table that PyIceberg could not scan.

**Cause:** [the fix for added columns](added-columns-with-reserved-names.md) kept its list of names where only writes saw it.

**Fix.** A node refuses a plan whose new table has such a column, so users' own planners are covered too. Renaming the column unasked was rejected, since later files would no longer match it.

**Cost:** to keep such a column, a user must make the table first, and rename the column afterwards.

**Test:** `test_an_import_makes_no_table_that_pyiceberg_cannot_read`, which was expected to fail before.
