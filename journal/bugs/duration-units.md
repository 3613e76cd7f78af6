# Durations of two units went into one column

Found by the test of bulk imports. 90 s as `duration[s]` and as `duration[ms]` became 90 and 90000. The unit is only in the stored Arrow schema, which the importer never read. pandas' periods did the same.

A plan pins each column's unit from its sample, and workers refuse a file with another. A new table keeps the unit in the column's comment, which follows a rename, so later imports are held to it too. `firth write` compares all of its files.
Converting to microseconds would be simpler, but would mix units in every table that an earlier release loaded, and the manual promises the file's own unit. Reading all footers in the planner would add two requests for each file before any work starts.
Tests: `test_durations_have_one_unit` and `test_periods_have_one_unit`.

Cost: a duration column that none of the 16 sampled files has is refused. Limits: a table that no import of this release made has no comment, so each import into it is checked only against itself. Plain integers are taken beside durations.
