# A write without a header cannot be repeated after a column was added

**Found by** the test of the clients. The repeat stops with "it has 2 cell(s), and 3 are expected", before it writes anything. **Not fixed,** and no fix was tried, for want of time.

**Cause.** Cells go to the table's columns of today. An import pins them in its plan, but a writer's name has nowhere to keep them.

Taking short rows would hide a cut file. A fix could read the files under each earlier schema, and let the comparison with the stored write choose.

**Test.** `test_a_write_without_a_header_is_repeated_after_a_column_was_added`, expected to fail.
