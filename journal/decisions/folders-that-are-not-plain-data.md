# Folders whose files are not all data

**Problem.** A Delta table's folder gave 2,900 rows for 900, and `_9fZ.csv` was left out without a word. One rule caused both: whatever starts with `_` or `.` was passed over, the log as well as the data.

| Option | Verdict |
|---|---|
| Follow each format's log | Five readers to keep up, with deletion vectors and column mapping |
| Print what was passed over | A note does not bring a row back |
| Refuse known logs only | Misses the next format |
| Pass over only what is known to hold no rows, name known logs, and ask about every other hidden file | Chosen. An unknown program's hidden log then stops the import too. |

Iceberg, Paimon and Hive keep no hidden folder, so they are told by their files' names. A folder that is merely called `metadata` or `snapshot` passes.
A glob or a subfolder leaves the log out, so the folders above each input are searched too. On a store that is about ten listings for each such folder, side by side. A listing that the keys do not allow shows nothing.

**Test.** `OddFoldersTest`, on a disk and on a store. Its folders imitate the formats' layouts, and were not written by the programs themselves.
