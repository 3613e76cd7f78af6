# Whether `"",""` was a row depended on the types

Found by the test of the fixes for files. The [earlier fix](row-of-empty-strings.md) counted only quotes in string columns, and did so even under `--null-text ''`. So a row of missing numbers was dropped, and blank rows became rows of nulls.

Quotes now make a row in any column, unless that option says that they hold no value. Tests: the two `OddInputsTest.quotedEmptyCells...`.
