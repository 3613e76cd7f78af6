# Expiring a staged write's parent expired the write too

**Found by** the test of the engines, on 0.2.0. Spark expired only the parent of a write that was seconds old. Publishing then failed, and its file was deleted.

**Cause.** To clear away what 0.1.0 had cut off, any unnamed snapshot numbered at or below the main branch's oldest was dropped at any age. A root is numbered just below the oldest version, so that caught staged writes, for ever.

**Fix.** The rule holds only while the main branch really has a break, and only for snapshots that were once current. Those go in the same swap that writes the root. A staged write whose parent has gone gets a root of its own, like any retained snapshot.

**Test:** `EnginesNamesTest.aStagedWriteOutlivesTheExpiryOfItsParent`.
