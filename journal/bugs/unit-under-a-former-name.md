# `firth write` mixed units under a former name

Found by the test of the fixes for files. The unit in a comment was looked up by the current name alone, so milliseconds went into a column of seconds.

Names are now resolved as the rows resolve them. Test: `test_a_unit_holds_under_a_former_name`.
