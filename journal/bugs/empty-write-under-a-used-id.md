# A write of no rows was acknowledged under a used ID

**Found by** the check of clients' records against the promises. An empty body got 200 under any ID, also with `?compare=true`, and so did an empty Flight batch. A sender whose retry had lost its rows was told that all was well.

**Cause:** the node answered without asking the ID's owner.

**Fix:** it now asks, by a comparison that writes nothing. A used ID gets `id_reused`. A new one gets 200, or `not_found` in a comparison, and stays unused.
Using the ID up was not built: programs that send an empty batch under the ID of their next rows would have had those rows refused.

**Cost:** an empty write takes as long as any other. Spools send one to test their link, so each attempt begins one put later, and waits if that ID's bucket is changing hands.

**Test:** `ReusedIdsTest.aWriteOfNoRowsIsRefusedUnderAUsedIdAndUsesNone`, which fails without the fix.

## The clients

Both still acknowledged such a write by themselves, against the manual.

**Fix.** Under an ID that the caller gave, they now send it as typed JSON without lines, in its place among the other writes. Java's protocol has no acknowledgement without rows, so the node answers `not_found` for a new ID, and the client takes that for success. An ID that the client made is never used, so those writes still cost nothing.

| Option | Verdict |
|---|---|
| Ask over HTTP, within `write` | An idle robot's call would block through an outage |
| Ask over HTTP, in the background | The next rows under that ID could land first, and the empty write would be refused |

That second race was already in the first fix, where a Flight stream's later batches did not wait for the empty one. They do now.

**Cost:** later writes of the stream wait one put for an empty write that has its own ID.

**Tests,** which all fail without the fix: `ReusedIdsTest.soIsOneOfTheJavaClient`, `test_a_write_of_no_rows_is_refused_under_a_used_id_and_uses_none` and `BackpressureTest.anEmptyBatchIsJudgedBeforeTheRowsThatFollowItUnderItsId`.
