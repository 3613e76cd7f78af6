# Open: a head is swapped on an old disk, and the right disk then counts as damaged

Found by the test of the operator's tools. Under load, the store returned on a copy of its disk that was under a second old, and 10 s later on the right one.
In about one such change in four, with `--grace 8s`, a table then answered 503 "has gone back from revision 13 to 12" until every node had been stopped. No row was lost.

**Cause.** A swap that is under way lands on the old disk before any heartbeat has failed there, since the head is the same on both disks. Nodes that see the new head remember its counter as a floor.

**Why it is not fixed.** Neither way was built.

- A look at the last heartbeat before each swap adds a trip to every commit, and still misses a swap that is held up after the look.
- Nodes could forget what they saw since their last heartbeat, once the store has been found to lack it. But the floor is what keeps versions from going back: a reader may have seen that head, and a different one would get its number.

The manual gives the way out, which is to stop every node.

**Test.** `UnnoticedDamageStoriesTest.aTableResumesOnTheRightDiskAfterItsHeadWasSwappedOnAnOldOne`, expected to fail. It passes if the swap is not held up.
