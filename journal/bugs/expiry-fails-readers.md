# An expiry by Iceberg's Java library fails the readers of a version that it keeps

**Found by** the test of the engines, on 0.2.0. In a table with a tag or a second branch, a reader that had loaded the oldest version that `expireSnapshots()` keeps got "file not found" for its manifest list. Loading again helps. No row is lost or wrong.

**Cause.** That version gets the root as its parent. The library compares snapshots by their parents too, takes it for expired, and deletes its old list at once.

| Option | Verdict |
|---|---|
| No root | A read from the start is short, with no error. That is a wrong answer in place of a loud one. |
| Give the root the expired parent's ID | A stream that stopped in that snapshot would read the whole table again |
| Answer 409, and expire it ourselves | The commit would have been made though it was refused |
| Put the list back | Readers still fail until it is |
| **Keep the expired parent for a minute, marked, and then write the root as Firth's own expiry does** | Chosen, for tables with more than one branch or tag |

A first try left the parent for good if its own parent had a name, as a run of one snapshot is never joined. A marked snapshot now always gives way to a root.

**Cost.** The engine still sees one snapshot that it expired, and the table writes two roots.

**Left.** A commit that also removes schemas or specs spares no parent, which might need them. And if Firth joins history between the engine's two loads, the library deletes the old list of the snapshot that got a new parent. Both are loud, and loading again helps.

**An attempt for schemas.** We let the parent's own schema stay with it until a later expiry. That made `soDoesOneThatAlsoRemovesSchemas` pass. But Iceberg's own `CatalogTests.testRemoveUnusedSchemas` requires that the schemas are gone after the commit, so it was reverted. We had run only our own tests of expiry before committing it. To give the parent a newer schema's ID does not do either: the library would take it for another snapshot, and delete its list. What is left to try is that, with a copy of the list.

**Test.** `EnginesNamesTest.aJavaEnginesExpiryLeavesTheReadersOfTheCurrentVersionAlone`.
