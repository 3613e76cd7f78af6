# Kafka's search by time skipped a backlog, and could end a node

**Found by** the test of Kafka and followers: 100 records with old timestamps were written after a time T, and a search for T passed over them all.
The test of the guards found that one request of 48 kB with 4,000 searches ran a node of 2 GB out of heap.

**Cause:** both came from one step. The search found where rows written since T begin, and then read on, past records whose own timestamps were earlier. The manual promises the time of writing. Each search also held a page of 1 MiB, in no budget.

**Fix:** the step now stops at a record with an old timestamp, and all searches together hold at most 64 pages of 256 KiB. At first I deleted the step, which [cut bounded reads short](read-up-to-a-time-missed-records.md). The options and the cost are there.

**Tests:** `SearchByTimeTest.stopsAtABacklog`, and `ConsumerTest.givesBackThePartsOfRecordsAndFindsThemByWhenTheyWereWritten`, which used to require the skipping. No test covers the bound on memory.
