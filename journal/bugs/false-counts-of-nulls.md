# An import kept false counts of nulls, and a delete emptied the table

**Found by** the test of other systems' bug reports and file formats, on 0.4.0. Polars 1.44 counts a dictionary column's nulls once for each page. That showed in two ways:

- Where the count came to the number of rows, filters found 0 of 131,072 labelled rows, and a delete of `label is null` emptied the table.
- Otherwise Spark's `count(column)` was wrong: -1,000,475 in place of 599,905.

**Cause:** any count that was not negative was believed. A count or a histogram of levels also served as proof that a required column had no nulls.

**Fix:** [the levels are counted in the pages](../decisions/statistics-from-pages.md), which has the options and the cost. Required fields are judged by those counts, also within lists.
A node does not compare a count of nulls inside a list or a map. Writers differ on whether an empty list counts, and no engine filters by it.

**Cost:** workers that report Polars's files can now be refused. With small pages, 21 of 75 random files were; with default settings, none of 75 of up to 3,001 rows.

**A wrong turn:** the first version wrote a count of 0 into the parsed footer for a column that cannot be null. An existing test used that footer again, and caught the change.

**Tests:** `FalseStatisticsTest.theImporterMendsAFalseFooterAndANodeRefusesIt` and `aFooterCannotHideANullInARequiredElement`.
