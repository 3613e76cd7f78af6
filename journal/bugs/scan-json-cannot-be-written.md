# Writes refused what `firth scan --json` printed

Found by the test of the clients. The manual promises "the form that writes take", but every row had `_bucket` and `_offset`. The project's test hid that with `--select`.

JSON now has them only if they are selected. Cost: a program that reads them must name them. Having writes ignore them would keep that working, but would drop values silently. Test: `test_an_export_has_no_columns_that_writes_refuse`.
