# A table was created over a lost head, and its log was erased

**Found by** the test of the operator's tools, on 0.2.0. After the restore, 3 of 8 acknowledged rows were gone.

**Cause.** The create's read knew nothing of the heir's finding. The new head had counted one table, which passed for proof that the old one had been dropped.

**Fix.** The heir's evidence fails the create's read. If a create gets in first, its head proves no drop, as it gives the old table's generation to another. See [evidence of damage](../decisions/evidence-of-damage.md).

**Test:** `UnseenDamageStoriesTest.noTableIsCreatedOverALostHeadThatALogNeeds`, `DamagedHeadTest.aTableThatWasMadeOverALostHeadDoesNotProveTheOldOneDropped`.
