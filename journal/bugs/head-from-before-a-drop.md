# A head from before a drop was believed

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** With no node up, a head went back to before a drop. Writes were told that the table had been dropped, while loads gave its rows. The collector swapped the old head, so the restored one was refused.

**Cause.** A closed record has offset 0, which every head fits, and a lookup believed `closed` without asking the head.

**Fix.** `Evidence` carries `closed`. Records are closed only after the tombstone, so no head that shows the table fits. A lookup that meets a closed record holds the head to it.

**Test.** `OldObjectStoriesTest.aHeadFromBeforeADropStopsItsTable`.

**Cost and limits.** One read of the head when a lookup meets a closed record. Loads get the old version until a write or a swap makes a node read the records.
