# Writes were acknowledged on a swapped disk

**Found** by reading, in the work on [damage](../decisions/evidence-of-damage.md). A segment is put if absent, which an old or empty disk allows. Only the next heartbeat failed, and until then writes were acknowledged on top of what was lost.

**Fix.** Beside each segment's put the node reads its own record, and acknowledges only if that holds its last heartbeat. [Waiting for a heartbeat](last-segment-lost.md) was tried first, and broke time limits.

**Test.** `UnseenDamageStoriesTest.nothingIsAcknowledgedOnADiskThatWasSwappedWithoutAPause`.

**Costs.** One read for each segment, at about a twelfth of a put's price. A write takes the slower of two requests, and waits while its owner's record cannot be read. This was not measured on real processes.

**The same mistake in reads.** In 3 of 300 seeds of that story, a node that had never seen the table said that it did not exist, which is a final refusal. A node now reads its own record after it finds a head absent, and fails with "retry" on another disk.
That is one more trip for a create and for a 404. `aNodeThatNeverSawATableDoesNotDenyItOnASwappedDisk` fails without it.

**Left.** A disk that is swapped between the read and the put, or that lacks only what came after the last heartbeat. A read after the put would close the first, for one more trip on every write.
