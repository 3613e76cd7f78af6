# `--new-files` skipped a file whose import had been rolled back

**Found by** reading the manual's own limits. After a rollback of Tuesday's import, no later night loaded Tuesday's files, and each exited with 0.

**Cause:** the record of loaded files is made of merged runs, which do not know their imports.

**Fix.** The head notes the ranges of versions that engines' commits have taken off the main branch, and removes those that come back. When they change, the record is built again from the outcomes and plans of the other imports, as it already was for the tables of 0.3.0. That replaced the list of runs which a `--replace` set aside.

| Option | Verdict |
|---|---|
| A run that cancels the undone imports' files | It would forget a file that an earlier import had loaded too |
| Keep each version's record | A table keeps 2,000 versions, and every commit would read all their records to find its garbage |
| Treat `REPLACE TABLE` as a rollback | It is often made from the table's own rows, and every file would then be loaded twice |

**Cost:** the next night undoes a rollback, unless the bad files are mended or removed. The first question after a rollback reads every outcome in the cluster, and the table's plans. That was not measured at size. If an outcome is lost, the table takes no files until it is restored or replaced.

**A bug of the fix,** found by the test of tables and imports: after a rollback to a synthetic root, any commit on top of it brought the undone versions back. A real snapshot now stands only for itself. Reading then showed that a root made by the same commit could be taken for the point where the branch had parted. That point is now the latest snapshot that both lines have, though a test did not reproduce this.

**Another,** found by reading and then reproduced: a root takes over the rows of a `--replace` that follows it, but keeps an earlier sequence number. A rollback to that root counted the import as undone, though its rows stayed, so `--new-files` would have doubled them. The range now starts where the root's child says. `aRollbackToARootUndoesNoVersionWhoseRowsItHas` fails without this.

**A third,** suspected by the fourth test of the operator's tools: a cherry-pick brought an import back only while its source snapshot was retained. Once that had expired, a move forward to the cherry-pick left the import undone, so its files would have been loaded twice. The head now keeps each such pick's source. `soDoesOneWhoseSourceHasExpiredSince` shows it. A cherry-pick onto another branch, made while its source was still on the main one, is not kept.

**Limits:** 0.4.0 noted no ranges, so what it rolled back stays remembered. A move forward into thinned history brings back all the versions that were thinned there, even one that an earlier rollback had undone.

**Test:** `RollbacksTest` compares the record with a model, through seeded loads, replacements and moves in both directions. `UndoneVersionsTest` covers cherry-picks and branches. No test covers thinned history.
