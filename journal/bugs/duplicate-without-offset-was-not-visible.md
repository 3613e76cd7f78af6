# `wait_visible` could return before a repeated write was visible

**Found by** the test of the core, as a lead from reading. The simulation then showed it.

**Cause.** A duplicate's answer has no offset once its owner has forgotten where the first try lies. Both clients take that to mean "long committed", and stop waiting. But the details go after a minute, or sooner when memory for write IDs is short, whether or not the rows are committed. So after an outage, or on a node that is short of that memory, a program could read the table and miss a write that it had waited for.

**Fix.** A bucket knows the offset below which it may have forgotten writes: where its owner began, or the end of the last details that it evicted. A repeat without details is answered only once a head covers that offset. If the table is too late to take writes, the repeat is told to retry.

| Option | Verdict |
|---|---|
| Have the clients wait for the bucket's latest offset | Leaves plain HTTP and Flight senders wrong, and needs the scope `read` |
| Wait for all of the bucket's rows | Every old repeat on a busy bucket would wait for a commit |
| Wait only for the forgotten ones | Taken. They are nearly always committed already. |

My first version held back every answer about such an ID, also `id_reused`, which says nothing about visibility. Three of 10,000 new seeds then broke the 15 s, each for the loser of a race for one ID: -20002492, -20001739 and -20000328 at deef971b. Only a true retry waits now.

**Cost.** After a takeover, old repeats wait for the dead owner's rows, which takes a second or two. While that table cannot commit, they get no answer but "retry".

**Test.** `OldRepeatsStoriesTest`, for writes of one key and of several, with and without a kill. Each failed without its part of the fix.
