# An erasure whose record was lost ended silently

**Found by** the test of an operator's work, on 0.4.0. The erasure left the list with its rows still in the history, and `firth status` named no damage. A corrupt record could not be given up at all.

**Cause.** The node took a missing record for the end of the erasure, though the head still marked it.

**Fix.** A record is stored before its mark, so a marked erasure without one is now damage. The node names it and keeps trying, and goes on if the record is put back. Cancelling replaces a damaged record with a closed one.
Starting again under the same ID is refused, since a new condition would inherit the old one's seal.

**Cost:** one more read for each call on an open erasure, and one for each in a list.

**Test:** `ErasureFaultsTest.aDamagedRecordIsNamedAndCanBeGivenUp`.
