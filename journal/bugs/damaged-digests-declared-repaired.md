# Damaged digests were declared right again after a second

**Found by** the test of the operator's tools, on 0.2.0. The alarm cleared, and every retry still got 503.

**Cause.** The check that was repeated looked the ID up without its digest.

**Fix.** It repeats the whole lookup. `PackDamage` now judges every failed read of a bucket's packs.

**Test:** `DamagedPackTest.damagedDigestsStopTheirTableUntilTheyAreRestored`.
