# An engine's search for orphans deleted the record of loaded files

**Found by** the test of retention and engines' deletes, on 0.4.0. Spark's search was given a list of files, as from an S3 inventory, and deleted `_loaded/`. The next `--new-files` failed, and the manual's repair would have loaded every file again.

**Cause.** The record lay in the table's folder, and only an underscore hid it. Iceberg honours that when it lists the folder itself, but not in a given list.

**Fix.** Records of loaded files now lie under `records/<uuid>/`, outside the table's location. An older record's runs are copied there when it is read, and the table's next import of files completes the move.
Naming the objects in the table's metadata, as statistics files, would protect them in place. But engines open those, and delete them with their snapshots.

**Cost:** one more list when records are collected, and in a purge.

**Tests:** `LoadedFilesTest.theRecordOutlastsASearchForOrphansButNotAPurge`, `FileRecordsTest.aRecordInTheTablesFolderMovesOut`.

**Still exposed,** from reading, once they are older than the search's limit of three days by default: a stopped stream's lease, erasures' records, and the files of an import that is still open.
