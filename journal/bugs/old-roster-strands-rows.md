# An old roster left a dead node's rows invisible

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** The roster went back to before a node that died with acknowledged rows. They stayed invisible until somebody wrote to the bucket.

**Cause.** The writers of logs were looked for only by a node that had founded the roster.

**Fix.** The sweep of remains already reads the record of every writer of a log. It now enrolls those that are neither retired nor on the roster.

**Test.** `OldObjectStoriesTest.anOwnerThatAnOldRosterLacksIsTakenOverThoughNobodyWrites`.

**Cost and limits.** No request is added for a sound roster. Our first version waited for the first pass, up to 60 s, and the real system still hid the rows after 40 s. So the collecting node also sweeps 3 s after its start. If no node is the collector by then, the rows wait for the first pass. Listing all logs at every join would be sooner, but each node of a crowd would pay for it.
