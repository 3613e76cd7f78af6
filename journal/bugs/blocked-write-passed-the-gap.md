# A write that waited for room passed those that were given up

**Found by** the test of an [earlier fix](write-passed-from-the-queue.md). One thread wrote through an outage until `write` blocked. The writes before it were given up, and it went on. Once they had been sent again, one key's rows were in the order 0, 6, 1, 2, 3, 4, 5, in both clients and every time.

**Cause.** Giving up reached only the writes that had room, and it is what frees the room. So the blocked write always came just after.

**Fix.** A write takes its place before it waits. Java holds it in the `Inbox`, where it is given up like any other, and its call returns once the failures before it are reported. In Python it notes how many givings up had been reported, and fails if there has been another. That count replaces the event by which the reporting thread ended a gap.

Failing every blocked Java write would have been shorter, but would fail writes to healthy buckets.

**Tests.** `DeliveryTest.givingUpFailsAWriteThatWaitsForRoomBehindIt` and `test_a_write_that_waits_for_room_is_given_up_with_those_before_it`. The Java test after the first guards the writes that must be spared.

**Cost.** None for a write that has room. **Left:** a write whose rows are still being encoded when the failure is reported goes on.
