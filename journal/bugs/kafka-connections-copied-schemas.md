# Each Kafka connection kept a copy of every schema that it read

**Found by** the test of the guards. 200 to 270 idle consumers of 20 tables with 2,000 columns ran a node of 2 GB out of heap.

**Cause:** a connection cached a compiled schema for each table, in no budget.

**Fix:** the cache is deleted. A Fetch that has rows compiles one schema at a time, as an HTTP follower's read does. A cache for the whole node would have needed its own limit and eviction.

**Cost:** one pass over the columns for each table in each answer. It was not measured.

**Test:** `ConsumerTest.connectionsKeepNoCopiesOfAWideSchema`.
