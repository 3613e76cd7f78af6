# A dropped table's last file was that of its latest rows

**Found by** the test of the tables. The manual says to open the metadata file that sorts last. After a drop without a purge, that had the right columns and 2 of 20 rows.

**Cause.** Names start with a deadline, and the latest rows' files have one that is 256 ahead of the head.

| Option | Verdict |
|---|---|
| Give that file another suffix | Iceberg's Java library refuses to read a metadata file without `.metadata.json` in its name, and 0.6.0 would not find it |
| Delete those files at the drop | A round that is under way may put another |
| **Name the drop's own file 257 ahead** | Chosen. Nothing collects a dropped table's files, so its deadline means nothing else. |

The manual says which files to pass over in a table that 0.6.0 dropped.

**Test:** `LastMetadataTest`, which failed before.
