# A log that grew and was rotated by a copy is loaded again (open)

**Found by** the test of the [fix for copies](import-copies.md). A loaded log of 5,000 rows grew by ten, and was rotated by copy and truncate. `--new-files --skip-changed` loaded the copy whole, which gave 10,010 rows. A file that grows by a rename over it, as with rsync, and is then moved needs no `--skip-changed` for that.

**Cause.** `FileSample.origins` knows a grown file only by its inode, and the copy has a new one.

Neither of these was built:

| Option | Doubt |
|---|---|
| Know a file by its first 4 KB | Files with a long common header would stop an ordinary job every night |
| Also remember the 4 KB before the greatest power of two within its size, and try every such place in a new file | A dozen more reads for each file, and it misses logs under 4 KB. It is the one to try. |

**Test:** `test_nor_is_one_that_was_rotated_by_copy_and_truncate`, expected to fail.
