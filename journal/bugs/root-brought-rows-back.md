# A new stream got rows that had been deleted before the oldest version

**Found by** the test of the engines, and again by the reading of the specifications, on 0.2.0. After a merge-on-read `DELETE` had aged out, a new Spark stream got the deleted row, and an updated row in both forms.

**Cause.** A root appends whole data files, and readers of appends apply no delete files. With the whole history, the stream would have stopped at the `DELETE`.

**Fix.** A root that has delete files is followed by an `overwrite` that changes nothing, so the stream stops again.

| Other option | Verdict |
|---|---|
| Make the root itself an `overwrite` | A scan of appends skips it without a word, and is short by the whole table |
| An unknown operation | PyIceberg could not load the table |
| Apply the deletes | Firth would have to rewrite rows, which it does nowhere |

A stream that was told to skip overwrites, and a plain scan of appends, still get deleted rows, as they do from any Iceberg table.

**Test:** `HistoryRootsTest.aRootWithDeleteFilesStopsAStreamAsTheirStatementsWouldHave`.
