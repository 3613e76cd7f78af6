# A drop took any internal error for damage

**Found** by reading. A damaged table is dropped without its last rows. `Lifecycle.drop` went that way after any internal error, such as one refused put, so a sound table could lose acknowledged rows in a drop that keeps its files.

**Fix.** It goes that way only for damage that it has met itself, or that the committer, an owner or an heir names.

**Test.** `DamagedHeadTest.aStoreThatRefusesAWriteIsNoReasonToDropATableAsDamaged`.
