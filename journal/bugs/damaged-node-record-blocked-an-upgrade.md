# One damaged node record kept an earlier release's store from opening

**Found by** the test of the operator's tools. A dead node's record was corrupt, and its table had been dropped. The old release ran well, but no node of the new one ever joined. `firth mark-restored` failed too, and a noticed restore took running peers for stopped.

**Cause.** `Liveness` failed if any member's record did.

**Fix.** A damaged record counts as silent, since its node cannot swap it. The other members are judged as before, which also removed the restore's own handling of that failure.

**Test:** `CopyCheckTest.aDamagedRecordHidesNoOtherNode`.
