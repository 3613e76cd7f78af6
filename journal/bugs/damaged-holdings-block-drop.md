# A dead owner's damaged holdings kept its table from being dropped

**Found by** the test of the operator's tools, on 0.2.0. The drop got 503 for good, and the name could not be used again.

**Cause:** the drop waited for the owner to be retired, which needs its holdings.

**Fix:** a frozen owner whose log has a seal can acknowledge nothing more, so the drop goes on from there. It costs a listing, and saves the wait for the rescue.

**Test:** `DropStoriesTest.aTableIsDroppedAndMadeAnewThoughItsDeadOwnersHoldingsAreDamaged`.

**Not fixed:** if the owner's own record is damaged, or its log so badly that no heir can seal it, nothing proves that it has stopped. The drop then waits for the repair.
Sealing the log without the record would mean guessing where it begins, in the core of the fencing. `DropStoriesTest.aTableIsDroppedThoughItsDeadOwnersRecordIsDamaged` shows it, and is expected to fail.
