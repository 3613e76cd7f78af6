# PyIceberg's delete brought back rows that an equality delete had removed

**Found by** the test of retention and engines' deletes, on 0.4.0. Keys 1 and 2 were deleted by equality. After PyIceberg deleted key 5, Spark read 1 and 2 again.

**Cause.** PyIceberg fails on an equality delete only if its filter does not rule the delete file out. Otherwise it copies the whole data file, and the copy is too new for the delete to apply.

**Fix.** The catalog refuses PyIceberg's `overwrite` snapshot if it removes a file that is older than a live equality delete of its partition, or of the whole table. Dropping whole files, and rewriting later ones, still work.
Giving the copy the original's sequence number would have kept the deletes in force, but the commit does not say which copy came from which file.

**Cost.** The refusal also comes when the delete matches no row of that file.

**Test:** `EngineOverwritesTest.pyIcebergCopiesNoFileThatAnEqualityDeleteAppliesTo`. Its first form was not refused: the Java library, which stands in for PyIceberg there, drops a delete file together with the last older data file.
