# A Java write passed one that had been given up

**Found by** the check of the fixes to whole writes; 0.2.0 has it too. A write of two keys was given up in one bucket, and its caller was not told, as it waited for an older write in the other. A new write to the first key was then committed.

**Cause.** Giving up ended only the writes that were in the lane at that moment.

**Fix.** Until the caller has been told, a new write to such a bucket fails at once, unsent, and names the write that it follows.
Had it waited in its lanes to be told in order, it would have closed its other buckets in turn, and under steady load that need never end.

**Test.** `SessionGivingUpTest.noWriteIsSentBehindOneThatIsGivenUpUntilItsCallerHasBeenTold`.

**Cost.** That refusal is reported before the failure of the earlier write.
