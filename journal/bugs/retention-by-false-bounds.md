# Retention dropped fresh files whose bounds were in milliseconds

**Found by** the test of retention and history, on 0.4.0. Spark's `add_files` added 1,000 rows of that hour, stored as `timestamp[ms]`. A retention of 90 days dropped them all.

**Cause.** Iceberg's library copies the footer's milliseconds into the manifest, where they read as January 1970. Retention believed any entry. A false count of nulls, as in files that earlier releases imported, had the same effect.

**Fix.** Bounds now only choose the candidates. Unless a node wrote the file, retention reads its time column and goes by the rows. A Parquet file that cannot be read stays, and the node logs its name. ORC files, which Firth cannot read, still go by their bounds.

| Option | Verdict |
|---|---|
| Distrust bounds in the 1970s | Covers one kind of false statistics |
| Read only the footer's unit | Misses false counts of nulls |
| Refuse such files at the commit | Does nothing for those already in tables |

**Cost.** Each imported file's time column is read once, when it ages out. Files outside the cluster's store are no longer dropped. A node remembers the files that it kept, and reads them again only after a restart or a move.

**Test:** `RetentionTest.anotherWritersFileGoesByItsRowsWhateverItsBoundsSay`.
