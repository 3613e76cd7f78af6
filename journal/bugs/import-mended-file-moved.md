# A mended file was loaded again after a move

**Found by** the test of the fix for [moved files](import-moved-files.md). A night stopped at a bad cell, the file was mended and loaded, and then archived. The table got 600,001 rows for 300,001.

**Cause:** only a new plan sampled its files. A resumed one amended them without samples, so the table knew them only by path.

**Fix.** The amendment samples them too, at the cost of up to 8 KB read for each.

**Test:** `test_a_file_that_was_mended_after_its_plan_is_known_when_moved`.
