# A Kafka client that cannot reach one node waits for the whole cut

**Open. Found by** the recorded test of time limits. For 35 s, all bytes between librdkafka and one of five nodes were held. That node's partitions waited throughout.

**Cause:** Metadata names a partition's owner as its leader for as long as the other nodes find it well. The request does not say which broker its client has failed to reach.

**Tried:** a node took a connection's third Metadata within 10 s as a sign of that, and named itself the leader of every partition. Any node can serve any partition by forwarding.
In one run with the manual's settings, 5 of 449 writes still waited over 15 s, and the longest 17.6 s. The cores were 42% busy.

The attempt was dropped, and no lower threshold was tried. By reading, it also harms clients with no fault: they repeat Metadata at every start and failover, and would send all their traffic through one node. That node's redirects would then make them ask again.

**Test:** `UnreachableLeaderTest` is expected to fail.
