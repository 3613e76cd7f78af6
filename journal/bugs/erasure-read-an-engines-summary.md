# A field in an engine's summary stopped an erasure

**Found by** reading, in the second test of the clients, and confirmed by a unit test.

**Cause.** An erasure reads `firth.survivors` from the oldest snapshot, expecting the root of an earlier erasure. If that snapshot was an engine's and had the field, the erasure failed to parse it at every try.

**Fix.** The field is read only from Firth's own roots, as followers already did.

**Test:** `ErasureFaultsTest.anEnginesSummaryIsNotTakenForThatOfAnEarlierErasure`.
