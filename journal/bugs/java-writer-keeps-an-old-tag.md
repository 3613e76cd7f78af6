# A Java writer kept its old tag after a restart of every node

**Found by** the test of today's fixes. `firth write` with one given URL outlived a restart of both nodes. When its given node was then killed, its writes never reached the other.

**Cause.** Since [a copy must refuse a tag](client-accepts-a-copy.md), a stop of every node voids it. The client took a new one only from answers with status 200, and a writer that only streams gets none.

**Fix.** The answer that opens a stream has the tag too, and the client takes it. A node holds that answer until its incarnation is recorded, since a tag that names only the place would suit a copy.

**Cost.** A stream that is opened while a node starts waits for that record.

**Tests.** The client's `UpgradeTest` and `ClusterTagTest.aStreamIsToldItWhenItOpens`. The wait has no test of its own.
A first test with fake nodes was dropped: it assumed that the client would dial the second node at once.
