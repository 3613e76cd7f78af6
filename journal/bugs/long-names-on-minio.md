# On MinIO, nodes with long host names never left the roster

**Found by** the test of the operator's tools, on 0.2.0, with a host name of 47 characters. Upkeep was shared out among the dead, so retention and purges stopped for most tables.

**Cause:** a joining node's marker has the whole member in its key, and MinIO takes only 255 bytes between two slashes. Removing a member begins by deleting its marker, which failed for ever.

**Fix:** the key has a slash after every 200 characters. A member that would come near the limit of 1,024 on a whole key leaves a marker that only counts it in the crowd, and adds itself in its turn.
Keys of IDs alone would be simpler, but each swap of a crowded roster would then read hundreds of records first. This costs nothing.

**Test:** `MembershipTest.aCrowdOfNodesWithLongNamesJoinsByKeysThatEveryStoreTakes`.
