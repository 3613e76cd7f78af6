# One table's collector deleted files that another had added

**Found by** the test of the engines, on 0.2.0. PyIceberg's `add_files` gave a second table the files of a streaming one. The first compacted them and, when its history aged out, deleted them.

**Cause.** A commit's manifests had to lie under its table, but the files in them were not looked at.

**Fix.** The node reads the manifests that a commit adds. If they name files in another table's folder, and a head has that table or a purge of it, the commit gets 400 (`AddedSnapshots`).
Refusing every such file would have closed the one way to recover a table that was dropped without a purge.

**Cost:** a read of each new manifest in an engine's commit, and a read of all heads in the rare commit that borrows. A borrower from before the upgrade is not found, and must copy its rows.

**Test:** `EnginesNamesTest.anotherTablesFilesCanBeAddedOnlyOnceNothingWillDeleteThem`.
