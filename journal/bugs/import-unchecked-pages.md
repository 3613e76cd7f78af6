# With `"check_pages": false`, false statistics hid rows

**Found by** the test of reports, and left open by [the first fix](../decisions/statistics-from-pages.md). A worker that used Polars, or pyarrow with a NaN, got its false bounds into the table.

**Cause:** the option let a worker vouch for statistics that its library had computed, and that it had no reason to doubt.

**The first fix** let the option cover only statistics from Firth, Arrow's C++ library and parquet-java. It left files that were damaged after those libraries wrote them: a value of 9000 under an upper bound of 2000 was committed, and a filter missed it.
We judged that no fix was possible, since such a footer is that of a sound file. That was true only for a node that does not read the pages.

**Fix.** The option now covers only files that `firth import` or the Python client has marked as its own. Both compute the statistics from the pages, and send each file straight to the store. A node decodes all others, so the list of trusted libraries is gone.

| Option | Verdict |
|---|---|
| Remove the option | Nodes would download and decode all of a night's 25 TB, to repeat what Firth's workers have just done |
| Leave the bounds out of the manifest | Engines also skip row groups by the footer |
| Decode a sample of the files | Polars's bounds are false only for some values, and damage can be anywhere |

**Cost:** workers that write their own files now always wait for the check, at some tens of MB a second for each node. So do Python clients of 0.4.0, which set no mark. For 25 TB a night, such workers need some tens of nodes, or Python's `write`. That is arithmetic.

The mark is no signature, and a worker that forges it can still commit false bounds. It could as well commit false rows. When pyarrow read a marked file and wrote it again, with or without its schema, the result did not pass for Firth's.

**Tests:** `test_a_worker_cannot_vouch_for_a_file_that_firth_did_not_write`, whose first case was expected to fail. `test_the_pages_that_the_client_has_just_written_need_no_check` takes over the assertion that the option skips pages.
