# A pipe's rescue of CSV stored wrong values, and went on where it should stop

**Found by** piping odd CSV into a table with `firth.bad-rows=rescue`. All but the last exited with 0.

| Input | What was stored |
|---|---|
| A space after each comma | The bad row's strings kept it, so its key was `" r1"` |
| `1.50` for a decimal, under `--decimal-mark comma` | A good row |
| A second bad cell: an ambiguous `1.234`, or 20 digits for a `double` | A guess, or the rounded number |
| A list, a struct, the boolean `1` or `0103` beside a bad cell | Null |
| A torn quote, then four good rows | One bad row that held all five |
| A second header with `lon,lat` for `lat,lon` | A bad row, and then good rows with the two swapped |
| One bad row among 60,000, in a table of 152 columns | Nothing more: "expands to more than 33554432 bytes" |

**Causes.** The rescue had its own, shorter rules for cells, and left the rest to the node's rules for JSON. It lacked an import's check for joined lines. And it printed a whole write's good rows as one request of JSON, which names every null column.

**Fix.** Each cell is now read by the code that reads good rows, and its value is printed by the printer of rows. A bad cell goes as it came, in a list if a node would take it. That replaces the special case for inferred columns. Joined lines end the pipe, as they end an import. So does a bad row of which half the cells, and at least two, are names from the header, unless it ends with the header itself. An import with `--max-bad-rows` swapped the columns likewise, and now has the same check. The lines of JSON are sent at each megabyte, which mends pipes of JSON too.

Rescuing joined lines as one string would keep the pipe alive and lose no text, but would hide good rows from every query.

**Left:** another header is noticed only if it is a bad row, which it is not if all the columns are text.

**Tests:** `BadRowsTest.anotherHeaderIsNotSetAsideButTheSameOneIs`, and in `test_write_command.py`: `test_a_rescued_rows_cells_are_read_as_any_other_rows`, `test_a_line_that_would_spoil_good_rows_ends_a_pipe_that_rescues` and `test_a_pipe_into_a_wide_table_goes_on_past_a_bad_row`.
