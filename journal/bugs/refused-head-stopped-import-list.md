# The list of imports failed while the store refused one head

**Found by** reading, after [the same fault in lists of tables](refused-head-stopped-listings.md).

**Cause.** The list passed over a damaged head, but no other failure of a read.

**Fix.** Both lists read heads through `Heads.readForList`, which gives nothing for a refused head if the store then answers another read. That table's imports are left out, as with damage, and a call on one of them still fails.

**Tests,** in `RefusedHeadTest`: `oneHeadHidesOnlyItsOwnImports`, and `aStoreThatRefusesEveryReadGivesNoEmptyList`, which guards the proof and passed before too.

**Cost.** The list does not say that it has left something out. If the store's error is worth a retry, it waits 30 s for each wave of 64 imports that meets it.
