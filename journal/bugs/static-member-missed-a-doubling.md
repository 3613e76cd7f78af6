# A static member's group never read a doubling's partitions

**Found by** the test of Kafka and followers. A table was doubled while the static leader of a `classic` group restarted. The group read 50 of 100 rows, and got no error.

**Cause:** a leader starts a rebalance when it sees the number of partitions change. A restarted one sees only the new number, and the coordinator gave it its old assignment.

**Fix:** when a static leader comes back, the coordinator compares the assignments with the group's tables, and rebalances if they differ.

Doing so at every lookup was not built. An assignor that leaves partitions out on purpose would then rebalance for ever.

**Cost:** a static member's first join reads the tables' heads.

**Test:** `ClassicProtocolTest.aStaticLeaderThatHasMissedADoublingAssignsAnew`.
