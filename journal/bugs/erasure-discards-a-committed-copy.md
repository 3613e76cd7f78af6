# An erasure may hand a committed copy to the collector (no bug)

**Found by** the check of the changes to upkeep, by reading. `ErasureOrphanScan` asks which files no version reaches, and only then counts the table's erasures. If another erasure commits its copy for followers and is cancelled in between, that copy passes for a leftover. We asked whether this can lose the copy, or let an erasure report `erased` untruly.

It can do neither.

- A discard is only a note. The collector checks what the versions reach, copies for followers included, when it reads the note and again before it deletes.
- The count decides only about copies that were read and found to **lack** the erasure's rows. A copy that has them, or cannot be read, is waited for whatever the count is.
- A wrong count can only add to what was found, which costs one more search. Each search starts afresh, and the set of discarded keys spares a second note, never the wait.
- A copy that has the rows cannot be committed after the erasure's expiry: `TableDraft.mayRestoreErasedRows` refuses it.

No code changed. `ReplayTest.aCopyThatIsDiscardedThoughItHasBeenCommittedStays` and `aLeftoverCopyWithTheRowsIsGoneWhenAnErasureEnds` now guard the first two points. They set up the race's result, and not the race itself.
