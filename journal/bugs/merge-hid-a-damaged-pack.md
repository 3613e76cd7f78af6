# A merge that missed a pack told only the log

**Found by** the test of the operator's tools, on 0.2.0. No alarm was raised, and 35 of 35 writes were taken.

**Cause.** A merge covers many tables, and did not know whose read had failed.

**Fix.** Each of its reads is made for one bucket. One that fails stops that table, and is repeated until it passes or the run is no longer needed. Other tables' runs in the same tier still wait for it.

**Test:** `DamagedPackTest.aPackThatAMergeMissesStopsItsTable`.
