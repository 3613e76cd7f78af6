# A `.gz` of no bytes was a file of no rows

Found by the test of the fixes for files. An interrupted `gzip` leaves one, and only `.parquet` was checked.

Both are now refused. Test: `OddInputsTest.aFileThatWasNeverFinishedIsRefused`.
