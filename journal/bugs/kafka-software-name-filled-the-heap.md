# Kafka clients' software names filled the heap

**Found by** the test of the guards. About 5,950 connections with no token each sent a software name of 32,000 characters, and a node of 1 GB ran out of memory.

**Cause:** a connection kept the name, in no budget, to spare Java's producer a check.

**Fix:** the name is no longer kept, since [every client is checked](java-producer-renumbered-a-logged-record.md). That costs nothing more.

**Test:** `ConnectionTest.nothingOfAnAnsweredRequestIsKept`.
