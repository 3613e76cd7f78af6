# A roster that went back as a node joined gave one number to two lists

Found by the test of the [fix for a lost roster](roster-lost-under-running-nodes.md). The roster went back one version, and a node joined before any other had read it again.
The others never learnt of that node. When it died nobody took it over, so its rows stayed invisible and writes to its buckets hung.

**Cause.** A node wrote over the roster only if its counter was below the known one. The join had brought it level.

**Fix.** It also writes over a roster that has the known counter and other members. The new one has the members of both.

**Test.** `LostRosterStoriesTest.theyWriteOverOneThatAJoinHasBroughtBackToTheSameNumber`.
