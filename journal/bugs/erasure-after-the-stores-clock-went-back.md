# An erasure left files after the store's clock went back

**Found by** the test of the core, in 0.4.0 too. A file was imported, the store's clock was set back ten minutes, and the node restarted. The erasure ended as `erased`, while a worker's file still had the row.

**Cause.** The last search passes over objects that are dated after the expiry, as they are later writes. The earlier file was now dated after it too.

**Fix.** The expiry lists the table's folder before it reads the clock, and records the newest time if that lies ahead. The node then lists the objects up to that time once, and the search counts them as earlier.

**Not chosen.** Raising the limit itself is simpler, but all that a busy table puts would then count as earlier until the clock had caught up. The erasure could wait for days.

**Cost:** one more listing of the folder for each erasure. After a step, a change of node can add a grace period.

**Test:** `ErasureFaultsTest.aLeftoverFileIsStillFoundAfterTheStoresClockIsSetBack`, which also requires that a later file is spared.
