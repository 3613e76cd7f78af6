# An expiry by Iceberg's Java library fails the readers of a version that it keeps

**Found by** the test of the engines, on 0.2.0. **Not fixed.** In a table with a tag or a second branch, a reader that had loaded the oldest version that `expireSnapshots()` keeps gets "file not found" for its manifest list. Loading again helps. No row is lost or wrong.

**Cause.** That version gets the root as its parent. The library compares snapshots by their parents too, takes it for expired, and deletes its old list at once.

These were thought through, and none was built:

| Option | Why not |
|---|---|
| No root | A read from the start is short, with no error. That is a wrong answer in place of a loud one. |
| Give the root the expired parent's ID | A stream that stopped in that snapshot would read the whole table again |
| Answer 409, and expire it ourselves | The commit would have been made though it was refused |
| Put the list back | Readers still fail until it is |
| Keep the expired parent for a minute, marked, and then write the root as Firth's own expiry does | The likeliest fix. But the same commit may remove the parent's schema and spec, the engine still sees a snapshot that it expired, and a large table writes two roots. |

**Test,** expected to fail: `EnginesNamesTest.aJavaEnginesExpiryLeavesTheReadersOfTheCurrentVersionAlone`.
