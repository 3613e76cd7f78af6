# Without the roster, dead owners had no heirs

**Found by** the test of the operator's tools, on 0.2.0. The nodes were ready, and acknowledged rows never appeared.

**Cause.** A missing roster passed for a new store, and only members are watched.

**Fix.** The node that makes a roster adds the unretired writers of all logs. Any node adds an owner that stays off it, which also covers a roster that has gone back.

Naming the roster as damaged would not do: in a new cluster, node records exist before it does. At first every starting node listed the logs. That cost a large new cluster a live node under a new bucket's limits, so only the founder does. With an old roster, the rows wait until a write or a client asks for their bucket.

**Test:** `UnseenDamageStoriesTest.ownersThatALostRosterNamedAreTakenOver`, `anOwnerThatAnOldRosterLacksIsTakenOverWhenItsBucketIsWanted`.
