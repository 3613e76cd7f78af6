# librdkafka's members are late to a re-created table's added partitions

**Found by** the test of the Kafka fixes. A table of two buckets was made again with four. librdkafka's `classic` members lacked 138 of its 300 rows for the 50 s that were watched. Release 0.4.0 missed those partitions too.

**A fix that failed:** after a doubling, a Fetch gets one error, so that its client looks up the partitions. I gave the same error for a successor with more buckets. Its unit test passed, but the real members lacked the same 138 rows, so I took it out.

The second test of the clients then showed Java's members waiting 275 s, where 0.4.0 took 3 s. Their leader had no partition of the table.

**Cause:** only a `classic` group's leader starts a rebalance for new partitions, and nothing made it look.

**Fix:** the coordinator looks the group's tables up every 10 s, as it does under the `consumer` protocol. If a table has more partitions than are assigned, it starts one rebalance.
Java's leader assigns by the metadata that it has, so a member that fetches from the table is made leader.

**Cost:** one read of each table's head every 10 s for each `classic` group. A group whose assignor leaves out the last partitions is rebalanced once by each coordinator.
The first test's librdkafka members then missed no row, and Java's had theirs after 14 s. One member that never commits got 162 rows twice, as at any rebalance.

**Test:** `ClassicProtocolTest.membersAreAskedOnceToAssignThePartitionsThatTheirLeaderHasMissed`.
