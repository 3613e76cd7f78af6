# An erasure took another table's lists of inputs

**Found by** the check of the changes to upkeep. On a real node, one table's head was damaged while another table's erasure ended. Once the head was restored, its import's list of inputs was gone. With the head left whole, the list stayed. No rows were lost.

**Cause.** [Erasures now spare only the imports of tables that exist](erasure-spared-imports-by-name.md). A head that could not be read counted as no table. So did a table that was renamed between the listing of the heads and the reading of its own.

**Fix.** The heads are listed as for a catalog's list, which reads changed ones again. While a head cannot be read, a table that was made counts as existing if its metadata is still stored.

Waiting for the repair would let one table hold up all erasures, so I did not build that. My first try asked only for metadata. It spared an import that was aborted before it made its table, since that stores metadata too, and so `erased` was false. A test caught it.

**Cost.** While a head is damaged, the lists of a dropped table stay if its files are still there. An aborted import that brought a schema may never have made its table, so its list goes even if that table is the damaged one: `erased` must be true.

**Tests,** in `ErasedInputsTest`: `anotherTableKeepsItsInputsThoughItIsRenamedMeanwhile` and `soDoesOneWhoseHeadIsDamaged` failed before. `aDamagedHeadSparesNoImportThatNeverMadeItsTable` failed with the first try.
