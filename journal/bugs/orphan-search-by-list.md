# An engine's search for orphans deleted the record of loaded files

**Found by** the test of retention and engines' deletes, on 0.4.0. Spark's search was given a list of files, as from an S3 inventory, and deleted `_loaded/`. The next `--new-files` failed, and the manual's repair would have loaded every file again.

**Cause.** The record lay in the table's folder, and only an underscore hid it. Iceberg honours that when it lists the folder itself, but not in a given list.

**Fix.** Records of loaded files now lie under `records/<uuid>/`, outside the table's location. An older record's runs are copied there when it is read, and the table's next import of files completes the move.
Naming the objects in the table's metadata, as statistics files, would protect them in place. But engines open those, and delete them with their snapshots.

**Cost:** one more list when records are collected, and in a purge.

**Tests:** `LoadedFilesTest.theRecordOutlastsASearchForOrphansButNotAPurge`, `FileRecordsTest.aRecordInTheTablesFolderMovesOut`.

## Leases and erasures' records

These had the same fault, and now lie under `records/<uuid>/` too (`RecordFolder`).

| Option for what 0.4.0 stored | Verdict |
|---|---|
| Read both places for ever | A stopped stream's lease, which is the one that a search finds old enough, would stay exposed |
| Move all tables' records at the upgrade | Two lists for every table before the first node serves |
| **Move a folder before it is listed, or a record is taken for absent** | Chosen. Thinning lists the leases, so it moves them without any poll. |

**Cost:** one more list each time that thinning reads the leases, and two for a new erasure. A moved lease's five days start again.

**Tests:** `ConsumersTest.leasesOutlastASearchForOrphansByAListOfFiles`, and two on records in the table's folder in `ErasureFaultsTest`.

The operator's test of missing objects looked for these records under `tables/`, and would now lose nothing. A copy of it looks under `records/`.

## Lists of bad rows

No version names the rows that an import set aside, so the search deleted them too, and `firth import bad-rows` then reported damage. New plans keep them under `records/<uuid>/`. Those of earlier releases stay where they are.

**Test:** `OrphanSearchTest.theRowsThatWereSetAsideOutlastTheSearch`, which fails without the fix.

An open import's files have [an entry of their own](import-commit-during-orphan-search.md).
