# A committer that had read a corrupt head went on taking writes

**Found by** the test of the guards, on 0.2.0. It acknowledged about 70 more over 4 s.

**Cause.** The read that follows a lost swap was not guarded. Bucket records had the same gap.

**Fix.** Damage that a swap meets stops the table, and the other nodes are told.

**Test:** `DamagedHeadTest.aSwapThatLosesToACorruptHeadStopsTheTable`.
