# A few failed reads excused a stuck log for 30 s

**Found by** [a change of the clock's check](../decisions/checking-the-clock.md), which shifted the draws of `HealthStoriesTest.anOwnerWhoseLogPutsFailIsReplacedThoughSomeReadsOfItsLogFailToo`. The story's three seeds had passed by luck: without that change, 30 of 240 failed.

An owner's log puts fail, and so does every third read of its log. In the four failing seeds that we followed, the owner was replaced only after 31 s, which breaks the 15 s.

**Cause.** When reads of a key fail too, the store check decides whose fault that is, and puts that were stuck by then no longer count. Other work is tried again under new keys, which count anew. A log's first stuck segment never is. So when a few reads failed in a row and the next one was answered, neither check acted.

**Fix.** Failed reads excuse a log only until they have not been seen for a while. Witnesses must still be able to read the segment's key.

| The excuse lasts | Seeds in which the owner is not replaced within 8 s |
|---|---|
| For ever | 38 of 240 |
| 4.8 s | 5 of 60, which took up to 9.9 s |
| **2.4 s** | 0 of 60 |
| 1.5 s | 0 of 40. It would leave a put less time to land after a stall of the store. |

All four lines were measured with the change of the clock's check.

**Test.** The story now has 40 seeds, of which two fail without the fix.
