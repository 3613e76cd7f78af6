# An imported page without values hid the rows after it

**Found by** the test of other systems' bug reports and file formats, on 0.4.0. An import committed 200 rows, and PyIceberg read none, with no error.

**Cause:** Arrow's reader can take an empty page for the end of its chunk. The importer left such pages out only when it converted row by row.

**Fix:** the importer [converts such a chunk](../decisions/statistics-from-pages.md), and a node refuses one from a worker. The filter for the row-by-row path is gone.

**Cost:** a node also refuses some files that Arrow would have read. Of 150 random pyarrow files, one with pages of 100 bytes had an empty page.

**Test:** `UnsafePagesTest.anEmptyPageIsLeftOut`.
