# A CSV pipe refused a long for a widened column

Found by the test of the fixes for changing tables. `firth write` ended with "does not fit the type int". Release 0.2.0 does too.

Only JSON looked the table up after a misfit. CSV cells are encoded as the parser finds them, so nothing was left to try again. A pipe now copies each record's cells (`CsvReplay`). Files and imports do not, and keep their speed.

Cost: that copy, not measured. Test: `test_a_csv_pipe_follows_a_widened_column`.
