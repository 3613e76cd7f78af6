# An erased value stayed in the paths of imported files

**Found by** [erasing as a user](../runs/erasing-as-a-user.md), before 0.4.0. After `erased`, the store still had `landing/robot=17/a.csv`, and the import's API still gave it out. The manual called that a limit.

**Cause.** Paths were kept for good in three places: an import's pages of inputs, each bad row's `file`, and the bounds of the runs in a table's record of loaded files. The test that was expected to fail had searched only the first.

**Fix.** An erasure replaces each page of its table's closed imports by the hashes of its files, which is all that a rollback needs to rebuild the record. It widens the runs' bounds, and takes the bad rows' files.
A page is named by its digest, so plans can share one. It stays while an unsettled plan or another table's names it. A page that no plan names, as after a second amendment, goes once it is an hour old.

| Option | Verdict |
|---|---|
| Remove only paths that have the condition's value | An erasure by address would leave `robot=17` |
| Delete the pages | After a rollback, `--new-files` would load every file again, with the erased rows |
| Edit the pages | A plan has their digests and positions, and nodes remember plans |
| **Keep hashes beside them, and delete the pages** | Chosen |

**Cost.** An erasure reads every import's plan once. Afterwards, `GET /api/imports/ID/inputs` answers 404, and a repeated `firth import` asks the table whether it has had the files. Dated folders no longer spare reading the runs from before the erasure.
The fix left two races, with [a new plan](erasure-took-an-open-imports-inputs.md) and with [a commit](commit-kept-erased-paths.md).

**The rest of that run's list** was read again. [Malformed rescued rows](erasure-missed-rescued-rows.md) were fixed earlier. The condition's hash, an upload that a paused process finishes late, `--replace` from unchanged files and a drop without a purge are unchanged, and are limits in the manual.

**Tests:** `ErasedInputsTest`, which takes the place of the expected failure, and `test_an_erased_robot_is_nowhere_on_the_store`, whose input file now has the robot's name.
