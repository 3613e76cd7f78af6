# A folder was imported as the empty object of its name

**Found by** the test of bulk imports, in 0.2.0. **How it showed.** "committed 0 row(s)" and exit 0, for a folder with rows.

**Cause.** An object hid a folder of the same name, and some tools mark each folder with such an object.

**Fix.** An empty object gives way to the folder. One with content is ambiguous, and is refused. A `.parquet` file of no bytes, which also passed as no rows, is refused too.

**Tests.** `FindingInputsTest.anObjectDoesNotHideTheFolderOfItsName` and `aParquetFileWithNoBytesIsNotAFileOfNoRows`. **Cost.** One more listing for each place on a store.
