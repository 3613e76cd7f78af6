# A last row of totals, and doubles that round

Both were known from the manual. A last line such as `Total,200000` is imported as a row, and the note about it came only for files under a megabyte.
The note now comes at any size, but not from a long pipe. Test: `TwoReadingsTest.totalsAreMentionedAtTheEndOfALargeFile`.
The line is still a row. Dropping it would be a guess that loses data, and a refusal would stop files that the manual takes, with no option to get past it.

A `double` in `--schema` still rounds text to the nearest double. That is what the manual says, and what a JSON write does. Refusing would stop every export with 20 digits.

Both stay open. `test_totals_are_not_added_to_the_rows` and `test_a_chosen_double_refuses_text_that_it_would_round` show them, and are expected to fail.
