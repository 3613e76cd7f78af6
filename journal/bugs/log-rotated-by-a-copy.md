# A log that grew and was rotated by a copy was loaded again

**Found by** the test of the [fix for copies](import-copies.md). A loaded log of 5,000 rows grew by ten, and was rotated by copy and truncate. `--new-files --skip-changed` loaded the copy whole, which gave 10,010 rows. A file that grows by a rename over it, as with rsync, and is then moved needs no `--skip-changed` for that.

**Cause.** `FileSample.origins` knew a grown file only by its inode, and the copy has a new one.

**Fix.** A new file stops the job if it begins with the whole of a loaded one that has rows. The table already knew a file by its length and both ends, but only as a hash. Now it also remembers aliases that say "a file that starts so has its last line end in this span", for ever narrower spans (`Prefixes`). The planner follows them down to 4 KB, and asks at each line end there whether that much is a copy (`GrownFiles`). One more alias marks an unfinished last line. Nodes are unchanged.

| Option | Doubt |
|---|---|
| Know a file by its first 4 KB | Files with a long common header would stop an ordinary job every night |
| Also remember the 4 KB before the greatest power of two within its size, and try every such place in a new file | A dozen more reads for each file, and it misses logs under 4 KB. It also refuses files that share only their first half. |
| Search only if a loaded file has changed | It misses a log whose first name is gone, or is no longer among the inputs |

**Cost,** by arithmetic: up to three more reads of 4 KB for a new file that starts like no other, and one to four more entries for a text file of up to 4 GB. Files that share their first 64 KB cost two more reads for each shorter loaded one. `--allow-copies` skips the search.

It does not find a file that was compressed, that only `firth write` sent, or that had no line end in its last 4 KB. Nor does it compare the new files of one run, or of two that race.

**Tests:** `test_nor_is_one_that_was_rotated_by_copy_and_truncate`, which was expected to fail, and `GrownFilesTest`, which cuts a log at 70 places.
