# Imports took text that is not UTF-8, mixed units, and a header for a title

**Found by** the test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One Latin-1 value in a Parquet string made the column unreadable | Decoding did not look at text | `firth import` and nodes check it | `test_text_that_is_not_utf8_is_refused` |
| Five seconds were 5000 and 5000000 in one member of a struct | Units were compared by position | By the members' names | `test_a_unit_belongs_to_its_member` |
| The same, through Python's `write` into a `long` | The cast drops the unit, and no part sees another's | It is refused; the caller casts | `test_python_does_not_take_a_time_for_a_number` |
| A CSV lost its first row | The name of a single column with bars in it, or a `#` header, passed for a title | Where both readings fit, inference asks | `TwoReadingsTest.aLineThatCouldBeTheHeaderIsNotSkipped` |

**What stays open.** A single column is still cut at its bars if a later piece is a number and none of the first row's is, since that is just what a title over a table looks like. The note on the skipped line says so. A `#` header with spaces in its names was [taken up later](import-hash-header.md).

**Cost.** A file of text alone with a title, and another delimiter than a comma, needs `--delimiter`.
