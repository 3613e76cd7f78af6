# An import that was open during the upgrade brought misleading bounds in

**Found by** the test of the operator's tools. A file with bounds and no null count was reported to 0.2.0, and committed after the upgrade. Spark's `DELETE WHERE charge < 10` then dropped its row with a null.

**Cause.** The first load [mended the table](bounds-of-uuids.md) and noted that. The commit then added the old manifest as it was, and only an engine's commit could clear the note.

**Fix.** A commit with a part of an earlier release clears it too, so the next load mends the table again. The test then showed two races, if the import commits during the first look:

- That look would still note the table as sound. The commit now raises the head's `definition`, as a rollback does, which voids it.
- The load that waited for the look answered with whatever head came next. It now looks again if `definition` has changed. A rollback could slip in that way too.

Mending the part's manifest before the commit would give a sound version at once, but needs new objects that the collector of imports does not know. It was not built.

**Tests,** in `MendedBoundsTest`: `anImportThatWasOpenDuringTheUpgradeIsMendedOnceItCommits`, and `aLookThatBeganBeforeSuchAnImportDoesNotVouchForIt`, which fails without either fix for the races.

**Cost.** The load after such an import waits for a read of all manifests. The import's own version keeps its bounds, as all older versions do.
