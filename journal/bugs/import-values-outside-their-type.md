# Imports took a time of 24:00, and decimals with too many digits

**Found by** the test of the clients, by `firth import`, by Python's `write` and by a report. PyIceberg read the time as 00:00, and `firth scan` failed. Spark could not read the decimal's table.

**Cause.** Parquet and Arrow can store both. Copied pages were checked only for UTF-8, and Python skipped its checks for a column that already had the table's type.

**Fix.** `ValueCheck` holds what each type rules out, for nodes and the command alike. A converted time is checked as it is made. Python has Arrow validate each column in full.

**Tests.** `tests/test_import_value_ranges.py`. **Cost.** A comparison for each such value, or for each entry of its dictionary.
