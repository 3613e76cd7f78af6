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

**Schemas.** At first a commit that also removed schemas spared no parent either. Now the parent's own schema stays with it, and the first expiry after a further version takes that. So `itCanRemoveUnusedSchemasBesideTheGuard` now needs two. To give the parent a newer schema's ID looked simpler, but the library would take it for another snapshot, and delete its list. `soDoesOneThatAlsoRemovesSchemas` failed before, and `andOneThatAlsoRemovesSpecs` is expected to fail.

**Left.** A commit that also removes specs spares no parent, since only its manifests could tell whether it needs them. To put all such removals off would put them off for ever in a busy table with a tag. And if Firth joins history between the engine's two loads, the library deletes the old list of the snapshot that got a new parent. Both are loud, and loading again helps.

**Test.** `EnginesNamesTest.aJavaEnginesExpiryLeavesTheReadersOfTheCurrentVersionAlone`.
