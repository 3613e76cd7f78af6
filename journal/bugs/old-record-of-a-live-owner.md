# Write IDs were collected on the word of an old record whose owner lives

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** An idle bucket's record went back to one that named an earlier owner, still alive. The true record's packs were deleted, and the table took no writes after the restore.

**Cause.** The collector took any live owner as the reason why a record is behind its head.

**Fix.** That owner's holdings must have the bucket at the record's epoch. If not, the pass deletes nothing.

**Test.** `OldObjectStoriesTest.aRecordThatNamesALiveNodeWhichLacksTheBucketCostsNoWriteIds`. Its first version failed because it compared names of packs with their keys.

**Cost and limits.** One read of holdings for each owner that has written no pack. A pass that meets a bucket between its first commit and its owner's next checkpoint is repeated. Holdings also list a bucket until the checkpoint after it has left, about 4 s. The collector does not name the record as damaged, since a checkpoint may merely be due. We rejected comparing the holdings' offset with the head's: a busy bucket's holdings always lag, so nothing would be collected.
