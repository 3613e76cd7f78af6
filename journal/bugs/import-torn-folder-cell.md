# A line torn in a folder's column stopped the job

**Found by** the test of the fix for [folders' values](import-folder-values.md), which caused it. Under `depot=north/`, a last line that ended in `no` stopped the import despite `--max-bad-rows`, and no line was named.

**Cause:** every disagreement with a folder was taken for a question that only the user can settle.

**Fix.** Once a row has agreed, one that disagrees is a bad row, and is named by its line. We did not make all of them bad rows, since a small file in the wrong folder would be set aside whole and count as loaded.

**Limit:** the import still stops if the torn line is the first that a part reads of the file.

**Test:** `FolderValuesTest.aRowThatDisagreesIsABadRowOnlyAfterOneThatAgrees`, for CSV, JSON and Parquet.
