# A roster that was lost under running nodes stopped every write

**Found by** the test of the operator's tools. The manual says that a missing roster is written anew. Running nodes only named it as damaged. After a rolling restart all were ready, and every write hung until all had been stopped at once. Nothing was lost.

**Cause.** Only a new process wrote a new roster, at version 1. Its peers then told it of their version 10, which won. So the stale list outlived every node that was on it, and buckets were placed on retired members. Our stories had all killed every node before they lost the roster.

**Fix.** A node that reads a roster older than one it knows writes over it, with the members of both and a version that is a million higher. It first checks that the store has its last heartbeat, so it writes nothing to an old or empty disk. The roster is advice, and a retired member on it is taken off again.

**What went wrong on the way.** A roster that goes back gives out its numbers a second time. A change from a peer then met another list than the one it was made for, and added a member twice, which threw. Changes are now merged, and a node that leaps far ahead passes on the whole list.

**Test.** `LostRosterStoriesTest`, with and without a rolling restart. It held for 30 seeds, of which CI runs three.
