# A write of no rows was acknowledged under a used ID

**Found by** the check of clients' records against the promises. An empty body got 200 under any ID, also with `?compare=true`, and so did an empty Flight batch. A sender whose retry had lost its rows was told that all was well.

**Cause:** the node answered without asking the ID's owner.

**Fix:** it now asks, by a comparison that writes nothing. A used ID gets `id_reused`. A new one gets 200, or `not_found` in a comparison, and stays unused.
Using the ID up was not built: programs that send an empty batch under the ID of their next rows would have had those rows refused.

**Cost:** an empty write takes as long as any other. Spools send one to test their link, so each attempt begins one put later, and waits if that ID's bucket is changing hands.

**Test:** `ReusedIdsTest.aWriteOfNoRowsIsRefusedUnderAUsedIdAndUsesNone`, which fails without the fix.

## The clients (open)

Both acknowledge such a write by themselves. Also, a Flight stream's later rows under the same ID can pass an empty batch, which is then refused.

**A fix was made and taken out.** The clients sent the write as typed JSON without lines, in its place among the others, and the node held the stream until it had judged the ID. We put its cost at one put, and missed that those puts add up.
The test of that fix ran a poller that wrote 50 times a second under `poller:N`, with nine polls in ten empty, on a store that answers in 50 to 200 ms.

| | Writes with rows that failed after 120 s, of 150 |
|---|---|
| 0.4.0 | None, and the longest wait was 1.4 s |
| Python, with the fix | 105 |
| Java, with the fix | 149 |

Java probably fared worse because each write named the empty share as the one that it follows, and no owner ever accepts that share.
The old fault loses no row, so we put the old code back.

| Other option | Verdict |
|---|---|
| Ask over HTTP, within `write` | An idle robot's call would block through an outage |
| Ask over HTTP, in the background | The next rows under that ID could land first, and the empty write would be refused |
| Hold only later writes under the same ID, and keep empty shares out of Java's chain | Not tried. It looks right. |

**Tests.** `BackpressureTest.rowsDoNotWaitForEmptyBatchesUnderOtherIds` guards against the stall. These are expected to fail: `ReusedIdsTest.soIsOneOfTheJavaClient`, `test_a_write_of_no_rows_is_refused_under_a_used_id_and_uses_none` and `BackpressureTest.anEmptyBatchIsJudgedBeforeTheRowsThatFollowItUnderItsId`.
