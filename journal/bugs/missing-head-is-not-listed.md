# A table whose head was missing was not listed

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** The listing left the table out, and its namespace could be dropped.

**Cause.** Listings started from the heads on the store alone.

**Fix.** They add every name that `catalog/names` or the process itself knows to have had a head.

**Test.** `DamagedHeadTest.aMissingHeadHidesNoTableAndKeepsItsNamespace`.

**Cost and limits.** One conditional read beside each listing, and no more trips.
