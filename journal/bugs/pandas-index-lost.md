# A named pandas index was lost where its values were evenly spaced

Found by the test of bulk imports. pandas keeps 101, 102, 103 as a range in the footer, so that file's rows had a null ID.

Such a file is refused, and the message names `index=True`. A range without a name only numbers the rows, and passes. Making the column would be kinder, but is a new conversion, with offsets across row groups and parts.
Test: `test_an_index_that_is_only_in_the_footer`.

The test of the fixes for files saved one frame as several files. Each has the whole range, and a range longer than its file passed, since picked rows leave one too.
If a sample shows such a range, the planner now reads every footer, and refuses files whose rows add up to their range. Test: `test_an_index_that_is_only_in_several_footers`.
