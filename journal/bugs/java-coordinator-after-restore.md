# A Java client was stuck after a restore that undid a doubling

**Found by** the test of clients and connectors, on 0.4.0. Every write of several keys waited out its time and failed with "has no bucket 2", on about half of the tables, until the client was replaced.

**Cause:** `TableLanes` kept its first coordinator for the session's life, and asked that bucket for room.

**Fix:** when a write or an ask is turned back, and the table as last seen lacks the coordinator's bucket, the lanes forget it and start over.
Clearing it whenever they start over is not enough, since a write that was made after a new look at the table is not behind, and starts nothing over.

**Cost:** none.

**Test:** `RestoredTableTest.aCoordinatorThatIsGoneIsReplaced`. Its first two forms passed without the fix. They went back from two buckets to one, and with one bucket no write is coordinated. The first guess, that the write was too small to ask for room, was wrong.
