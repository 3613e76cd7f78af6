# A lost segment was not named if it held up a verdict

**Found by** the recorded load; 0.4.0 has it too. A node was killed under writes of several keys, and one of its last segments was lost. The table rightly stopped. But no status named the object, writes got 429 in place of 503, and a plain drop was refused for ever.

**Cause.** Damage to a segment was reported only by the read of its rows. With bundles, the heirs need a verdict first, and that failed with a plain "unavailable". So the rows were never read.

**Fix.** Each try for the verdict reports the damaged segments of the tables that hold it up.

**Left.** A write can still get 429. Both answers tell it to retry.

**Test.** `BundleOutcomeStoriesTest.aDamagedSegmentThatHoldsUpAVerdictIsNamed`.
