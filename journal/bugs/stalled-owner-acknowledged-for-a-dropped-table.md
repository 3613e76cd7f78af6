# An owner that had been taken over acknowledged a write for a dropped table

**Found by** the test of the core, on 0.4.0, in 6 of 7 rounds. An owner's network stalled for under 5 s. Meanwhile its bucket was taken over, and its table was dropped and made again. A write with an ID of the old table then got `duplicate: true` from that node, and the new table stayed empty.

**Cause:** only a put is fenced. An answer that logged nothing waited for the segments that were under way, and left at once if there were none. All that stood in its way was the time since the last heartbeat, and that counts from the heartbeat's answer, which had waited out the stall.

## Fix

`LogWriter.answer` now always joins the open segment, and has it put even if it is empty. An empty segment is a filler, which the format already had.
So a duplicate, a reused ID and every verdict on a Kafka producer's batch pass the same fence as a new write: a sealed log gives none of them.
The producers' own proof for "out of sequence", a read of the bucket's record, is gone.

| Option | Verdict |
|---|---|
| Date a heartbeat by its sending | It narrows the window, and a pause after the check opens it again |
| Read the node's record after each request | Sound, and a read costs less than a put. But it is a second fence, with a second queue that must stay in order with the log's. And a drop that meets a damaged record only seals the log. |
| Wait for a new segment | Taken. It adds no state but one flag. |

**Cost:** such an answer now takes as long as a write: up to 60 ms for the segment to close, and one put. On an idle node it had taken no trip at all. A node that gets only repeats puts up to 17 empty segments a second. A busy one puts no more than before.

**Test:** `SealedOwnerStoriesTest.itGivesNoAnswerFromMemory` seals a log behind its owner's back, and then asks each kind of question. All four got their old answers before the fix.

The same cause [denied an acknowledged write](stalled-owner-denied-a-write.md).
