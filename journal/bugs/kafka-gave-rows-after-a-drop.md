# A Kafka connection gave a dropped table's rows for ten seconds

**Found by** the test of Kafka and followers. A Fetch that was sent 9.2 s after a drop still got rows, where 2 s are promised.

**Cause:** a connection keeps the rest of a page for later Fetches, for up to 10 s, and sent it without looking at the table.

**Fix:** a Fetch first confirms the tables of the pages that it finds, by the same head of at most 2 s that a read of files goes by. A page from an owner's memory needs that only once it is a second old, so a consumer that keeps up never waits for it.

Keeping pages for a shorter time was not built. A slow consumer would then have the same rows read again and again.

**Cost:** a slow consumer's Fetch can wait for one read of the head, which all of a node's readers share.

**Test:** `CursorsTest.aPageIsKeptOnlyWhileItsTableExists`.
