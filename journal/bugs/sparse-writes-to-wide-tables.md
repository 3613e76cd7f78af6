# Sparse writes to a wide table kept other tables waiting

**Found by** the test of floods. For 9 s, 120 connections posted 10,000 rows of one field (90 KB) to a table of 20,000 columns. Another table's writes waited 28 and 31 s, against 9 s with six columns. 0.4.0 has the fault too.
On three cores, where a node has one I/O thread, the other table had no answer 35 s after the flood had ended, though the cores were only 47% busy.

**Cause:** any body of up to 256 KB was converted on its I/O thread, but the work grows with rows times columns. Each of these bodies becomes 25 MB of rows.

| Option | Verdict |
|---|---|
| Weigh a body by its table's width | Not built. It would move ordinary writes of full rows to the pool too, and miss Arrow's runs and dictionaries. |
| Break a conversion off when its rows turn out large | Chosen. Expanding a compressed body already works so. |

**Fix:** a conversion on an I/O thread is broken off before its rows grow past 32 times the body, within bounds of 16 and 512 KiB. It then starts again on the pool. That holds for HTTP, Flight, Kafka and typed JSON.
Tables now take turns on the pool, or the flood would only have moved in front of other tables' large writes.

One run each, on one node of 1200m that shared three cores with its store and the senders:

| Rows in a write | The other table's longest wait |
|---|---|
| 10,000 | 1.8 s |
| 3,000 | 2.7 s |
| 1,000 | 2.6 s |
| 150 | 9.1 s |

Those runs had only the bound of 512 KiB. The last row showed that many tiny bodies under it still add up, and led to the ratio.

**Cost:** the start of such a write is converted twice, and a stream waits a few milliseconds more for it. It was not measured.

**Tests:** `BackpressureTest.aSmallBodyOfManyWideRowsIsConvertedOffTheIoThread`, which was expected to fail, and two in `SwellingWritesTest`.
