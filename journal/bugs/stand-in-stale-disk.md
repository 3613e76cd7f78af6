# The stand-in served from a stale disk

**Found by** the test of the operator's tools, on 0.2.0. With one of its two witnesses paused, a process came back on a copy of its disk that was 8 s old, and served without 12 of 12 confirmed objects.
The manual also admitted that a copy which lacked only the last second would pass.

## Cause

Progress was reported after the fact, once a second, and each report waited up to 10 s for both witnesses before the next went to either.

## Fix

A write is answered, and becomes readable, only when one witness has stored its number. Each witness has a thread of its own, with one call under way.
A restart already needed both witnesses, so the one that knows is always asked.

While no witness answers, the frame that is already durable waits, and later writes get 503. Reads go on.

Giving each witness its own thread and keeping the one-second reports would have passed the script. It would have left a second of confirmed writes, which can hold a seal.

**Cost:** each batch of writes waits for one call and one sync on another process. A store of two processes takes no writes while either is down or stalled; three or more carry on without one.
So a stall of one process in two is now a stall of all writes, and a test that wants a partial stall needs three. Nodes lose little by it, as every log has segments on every process.

**Tests,** in `GroupTest`: `aSilentWitnessDoesNotKeepTheOtherIgnorant` and `aWriteIsNeitherAnsweredNorSeenUntilAWitnessKnowsOfIt` failed before the fix.
Two older tests waited for the report before they stopped the process, and no longer do. `aRefusedDiskKeepsTheFilesThatItsJournalDoesNotName` covers the files.

**No fix:** a store of one process, or one whose disks all go back together, has nobody who remembers. And each object has one copy, so a lost disk is refused, not rebuilt.
