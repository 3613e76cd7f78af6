# Kafka's search by time skipped a backlog, and could end a node

**Found by** the test of Kafka and followers: 100 records with old timestamps were written after a time T, and a search for T passed over them all.
The test of the guards found that one request of 48 kB with 4,000 searches ran a node of 2 GB out of heap.

**Cause:** both came from one step. The search found where rows written since T begin, and then read on, past records whose own timestamps were earlier. The manual promises the time of writing. Each search also held a page of 1 MiB, in no budget.

**Fix:** that step is deleted. A search reads no rows, and gives the offset that a follower would get.

Going by records' timestamps, as Kafka does, would need an index of them. Keeping the step under a budget would still have skipped the backlog.

**Cost:** a search is no longer exact for records with current timestamps. It can start a few seconds early, as the manual says.
The test of this fix showed what that means for a read that also ends by a search: its end lay 1 to 2 s of records too low. Exactness needs each row's time of writing, which files do not keep, so that is open.

**Test:** `ConsumerTest.givesBackThePartsOfRecordsAndFindsThemByWhenTheyWereWritten`. It used to require the skipping.
