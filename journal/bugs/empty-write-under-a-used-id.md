# A write of no rows was acknowledged under a used ID

**Found by** the check of clients' records against the promises. An empty body got 200 under any ID, also with `?compare=true`, and so did an empty Flight batch. A sender whose retry had lost its rows was told that all was well.

**Cause:** the node answered without asking the ID's owner.

**Fix:** it now asks, by a comparison that writes nothing. A used ID gets `id_reused`. A new one gets 200, or `not_found` in a comparison, and stays unused.
Using the ID up was not built: programs that send an empty batch under the ID of their next rows would have had those rows refused.

**Cost:** an empty write takes as long as any other. Spools send one to test their link, so each attempt begins one put later, and waits if that ID's bucket is changing hands.

**Test:** `ReusedIdsTest.aWriteOfNoRowsIsRefusedUnderAUsedIdAndUsesNone`, which fails without the fix.
