# An idle table under a reused name was called damaged

**Found by** the test of the Kafka fixes, half an hour after [offsets stopped starting at 0](../decisions/offsets-of-a-reused-name.md). A table that was made again, and got no write before the next collection of write IDs, refused all writes. No release had this bug.

**Cause:** the collector requires a record for each bucket that has rows, and took any offset above 0 for rows. My search for such comparisons missed this one. No simulation that I ran reported it.

**Fix:** the list of offsets that the collector gets has 0 for a bucket that is still at its table's origin. It costs nothing.

**Test:** `CommitTest.theCollectorOfWriteIdsSeesNoRowsInATableThatWasJustMadeAgain`. My first test was a story of an idle table in the simulation. It passed without the fix, for a reason that I did not find, so I dropped it.
