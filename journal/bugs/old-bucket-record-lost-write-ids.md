# An old bucket record was replaced, and the true one's write IDs were deleted

**Found by** the test of the operator's tools, on 0.2.0. After the restore the table stayed stopped for good.

**Cause.** The record was swapped to a live owner before anything compared it with the head. The collector of write IDs trusts a record with a live owner.

**Fix.** A record is compared with a fresh head before it is given an owner or split. It so stays without one, and the collector deletes nothing. See [evidence of damage](../decisions/evidence-of-damage.md).

**Test:** `UnseenDamageStoriesTest.aRecordThatHasGoneBackIsNotReplacedAndItsSuccessorsIdsStay`.
