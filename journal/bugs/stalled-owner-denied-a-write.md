# An owner that had been taken over denied its successor's write

**Found by** the test of the core, on 0.4.0, in 6 of 7 rounds. An owner's link to the store stalled for 4 s, and the new owner acknowledged a write. Asked with `?compare=true`, the old one answered 404, "No write has the ID".

**Cause:** as for [the duplicate in a dropped table](stalled-owner-acknowledged-for-a-dropped-table.md), the answer came from memory. This one did not even pass through the log, since `stale_revision` looks like a plain "try again". But it also says that the ID is new: a comparison ends on it, Kafka's port refuses a batch for good, and the Java client stops doubting whether an earlier try has landed.

## Fix

An owner now gives `stale_revision` through the log's fence.

A write of several buckets needed more, which the first report did not show. Its coordinator decides by the owners' promises, and it may be well while the ID's home is sealed. So before it calls an ID new, it asks each of the write's owners to `CONFIRM`, which they do by putting a segment.

I first meant each owner to delay a promise that finds a write outdated. That is not enough: a sealed home can find the write current, while another owner finds it outdated. It would also have held up the bundle's other writes.

"Duplicate" and "reused" need no confirmation from other owners. An ID that was durable stays so, and the coordinator's own fence covers a drop.

**Cost:** a write that meets a changed table is turned back one put later, and so is a comparison of a new ID.

**Tests:** `SealedOwnerStoriesTest.itGivesNoAnswerFromMemory` and `aCoordinatorCallsNoIdNewOnItsWord`. Both failed before the fix.
