# What engines and erasures still leave open

We went through the open bugs of this kind once more. This says for each whether a fix is possible. All of it is from reading and from the entries that it names.

## No fix is possible

| Case | Why |
|---|---|
| A stream from a thinned time gets earlier rows | [Two attempts failed](../bugs/stream-from-a-thinned-time.md), and the time never reaches Firth |
| An engine copies another table's `_offset` into a table that is further on | It sends what a job does that puts deleted rows back, or updates them, and their old forms may have expired. Nothing of Firth's then gives a wrong row: followers read only logged rows, and an erasure that cannot trace a row [gives up their offsets](../../modules/erasure/README.md), with an error. |
| PyIceberg's stale append or delete commits | It passes only flushes and compactions, and gives what the same commit would have given just before them. [To refuse it](../bugs/retry-of-an-append-lost.md) failed on a busy table. |
| An erasure leaves a value that is misspelled, or quoted in another's row, a sink's summary or a view | No condition matches it, so nothing tells it from other people's data. A rescued row now goes or is an obstacle unless it is proven to be another's, and unknown fields are searched by name and by text, after unescaping. |
| A paused process finishes an upload after an erasure's last listing | A put may land at any time, and the store has no way to forbid a key. The search for orphans looks again after a day. |
| Spark's `DROP TABLE ... PURGE` fails running queries | It [sends a plain drop](../bugs/overwrites-that-look-like-deletes.md), and deletes the files with its own keys |

## A fix is possible, and was not built

| Case | The fix, and why not |
|---|---|
| An erasure starves beside an engine whose every commit takes over 8 s to read | It must erase what engines add until it has a clean version, so it can end only if the engine stops for that long. A commit cannot be held much longer without failing, and a refusal ends a Spark sink after four retries. We chose a waiting erasure, which says so, over a dead sink. |
| An erasure waits for a log segment that it shares with a table that cannot commit | The segment would have to be written again without the erased table's rows, but segments are never replaced. It ends once that table is repaired or dropped. |
| A second erasure takes followers' offsets if an engine's file had been rewritten before the first | The first must delete that file, and with it the proof that no row was updated to match the second. It would have to keep copies of engines' files too. The follower gets an error. Erasures that only overlap [no longer count as this case](../bugs/erasure-took-its-own-rewrite-for-anothers.md), unless they rewrite at the same time. |
| An engine's search for orphans that is given a list of files deletes an old open import's | Firth hears nothing of that search. The files would have to lie outside the table's folder, which changes the format and the workers' rights. The commit is refused, so no row is lost. |
| An expiry that also removes schemas or specs fails a running query | The spared parent would need a newer schema and a copy of its list. [To keep its schema](../bugs/expiry-fails-readers.md) was built, and failed Iceberg's own tests of catalogs. |
