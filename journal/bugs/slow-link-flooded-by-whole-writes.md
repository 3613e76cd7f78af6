# Writes of several keys were still given up on a slow link

**Found by** the check of the [earlier fix](backlogs-of-whole-writes.md). With no fault, a Java client at 64 kB/s gave up 12 to 32 of 60 writes of three keys. With one key each, all landed.

**Cause.** Lanes went in step only as they handed shares to their connections, and owners granted the whole backlog. So a share's sibling could lie behind many seconds of other bytes, or behind an ask that did.
The share was turned back, and its lane's copies in the buffers then wasted the link. We read this from the code; the fix bore it out.

**Fix.** `TiedWindow` lets a table's writes of several shares out in order: 128 kB of them, plus what was acknowledged in the last 3 s.
A window that shrinks when answers are slow was considered. A handoff would close it, just when a backlog must leave quickly.

**Test.** `SlowLinkTest.theyLandOverAVerySlowLinkToo`. Without the fix, two cases give up 16 and 24 of 90 writes, and the third takes 108 s for 56 s of data.

**Cost,** not measured. After 3 s without an acknowledgement, such writes start slowly, and their rate doubles with each round. While a bucket is stuck, they can hold up those of the table's other buckets.

The window has since been [changed](window-closed-by-slow-rounds.md), as it took slow acknowledgements for a slow link.
