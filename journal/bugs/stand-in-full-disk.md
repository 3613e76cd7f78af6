# One failed append stopped the stand-in's writes for good

**Found by** the test of the operator's tools, on 0.2.0. After the disk had been full for a moment, every put got 500 until a restart, while `/_firth/ready` said 200.

**Cause.** After a failed append nobody knows what the journal's end holds, so the disk was marked as broken, and nothing cleared the mark.

**Fix.** The mark is gone. The failed writes get 503, and their files are held, since a restart might still find their frame. Before the next append the journal is cut back to its last whole frame, and only then are those files let go.
Exiting would have been simpler, but nothing restarts a stand-in, and reads need no room.

A frame that was synced is never cut back, even if noting it in `confirmed` fails: the note may have reached the disk, and the next start would then see damage. That step is repeated instead.

**Test:** `tests/test_store_disk.py`, which limits the size of the process's files for a while. Before the fix, the put after that failed.
