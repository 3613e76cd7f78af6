# In JSON, "12.000" was twelve until the first comma

Found by the test of bulk imports. With `--decimal-mark comma`, or in a file that "1.234,56" settles, the same string gave 12.00 in one row and 12000.00 in a later one.
`JsonDialect` read rows as they stand, with a decimal point, and applied the file's spelling only from the first row that this refused.

The fast pass now runs only if the file's mark is a point. Test: `TwoReadingsTest.jsonStringsHaveTheFilesDecimalMarkFromTheFirstRow`.
Cost, not measured: each range parses the file's first megabyte once more, which matters only for small files. A check inside the fast pass would save that, but the feed has one screen, and inferred columns use it.
