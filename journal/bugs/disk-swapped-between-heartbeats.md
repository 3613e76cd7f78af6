# Writes were acknowledged on a swapped disk

**Found** by reading, in the work on [damage](../decisions/evidence-of-damage.md). A segment is put if absent, which an old or empty disk allows. Only the next heartbeat failed, and until then writes were acknowledged on top of what was lost.

**Fix.** Beside each segment's put the node reads its own record, and acknowledges only if that holds its last heartbeat. [Waiting for a heartbeat](last-segment-lost.md) was tried first, and broke time limits.

**Test.** `UnseenDamageStoriesTest.nothingIsAcknowledgedOnADiskThatWasSwappedWithoutAPause`.

**Costs.** One read for each segment, at about a twelfth of a put's price. A write takes the slower of two requests, and waits while its owner's record cannot be read. This was not measured on real processes.

**The same mistake in reads.** In 3 of 300 seeds of that story, a node that had never seen the table said that it did not exist, which is a final refusal. A node now reads its own record after it finds a head absent, and fails with "retry" on another disk.
That is one more trip for a create and for a 404. `aNodeThatNeverSawATableDoesNotDenyItOnASwappedDisk` fails without it.

**Left.** A disk that is swapped between the read and the put, or that lacks only what came after the last heartbeat. A read after the put would close the first, for one more trip on every write.

## Why no check can prevent it

A put and a read are two requests, and each gets the same answer from any disk that has the same object under its key. Let the put go to a copy of the disk, and every read before and after it to the original.
The node then gets just the answers of a sound store, and must acknowledge. More reads only narrow the window.

## The loss was also silent, which could be fixed

**Found** while checking that argument. When the right disk came back, nothing named the missing segment, though its writer was still running.
All incarnations had ended on the other disk. The writer could not freeze its record there, and its heirs forgot [where its log ended](last-segment-lost.md) as they rejoined. So the takeover took the gap for the log's end.

**Fix.** A process whose heartbeats failed freezes its last record as it rejoins, with the log's true end. The segment is then named as missing, and its tables stop until it is copied over or they are given up.

The first version changed nothing. The node rejoined up to a second before its register of damage had cleared, so the swap was refused, and so was the join. It now waits for that.

**Test.** `UnnoticedDamageStoriesTest.aWriteThatWasAcknowledgedOnAnotherDiskIsMissedWhenTheRightOneReturns`.

**Cost.** One read and one swap after failed heartbeats, for which nothing waits.

**Left.** The loss is still silent if that process dies first, or comes back so late that an heir has frozen its record.
