# With `"check_pages": false`, false statistics hid rows

**Found by** the test of reports, and left open by [the first fix](../decisions/statistics-from-pages.md). A worker that used Polars, or pyarrow with a NaN, got its false bounds into the table.

**Cause:** the option let a worker vouch for statistics that its library had computed, and that it had no reason to doubt.

**Fix.** The option now covers only statistics from Firth, Arrow's C++ library and parquet-java, and not the last two's bounds of floats. A node decodes everything else. `firth import` marks the footers that it makes, since a copied file keeps its writer's name.

| Option | Verdict |
|---|---|
| Remove the option | Nodes would download and decode all of a night's 25 TB. At the manual's tens of MB a second, that takes some tens of nodes. |
| Leave the bounds out of the manifest | Engines also skip row groups by the footer |
| Decode a sample of the files | Polars's bounds are false only for some values |

**Cost:** such reports take longer, and some are refused.

**No fix** without reading the pages is possible for a file that was damaged after a trusted library wrote it, since its footer is that of a sound file. `test_false_bounds_hide_no_row_when_a_worker_vouches_for_them` is expected to fail.

**Test:** `test_a_worker_cannot_vouch_for_statistics_that_its_library_may_get_wrong`. Two older tests had used the option to import bounds that hide a NaN, and now do without such bounds.
