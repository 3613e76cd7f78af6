# A tag made a table without a main branch unloadable

**Found by** the test of the engines, on 0.2.0. After `CREATE OR REPLACE TABLE` and an expiry, a tag on the last old version made every load answer 503.

**Cause.** Loads wait for a missing root, and the thinner passed over any table without a current version.

**Fix.** It no longer does. A table that is stuck so is mended by its next load.

**Test:** `EnginesNamesTest.aTableWithoutAMainBranchCanBeLoadedAfterAnOrphanIsTagged`.
