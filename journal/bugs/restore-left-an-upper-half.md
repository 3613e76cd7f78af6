# A bucket record that a restore had left stopped the next doubling

**Found by** a second test of the operator's tools, on 0.2.0. A backup from before a doubling was copied back without deleting. After the next doubling the table took no writes, and its sound head was blamed.

**Cause.** An upper half's record that existed was taken for this doubling's.

**Fix.** Nothing changes an upper half while the head is being doubled. So one that differs from its lower half then is replaced.

A head that goes back alone to a version from within a doubling, while the lower half has no owner and no later rows, looks the same, and its upper record would be replaced. And a bucket that got its first rows after the backup still makes the head count as damaged, as nothing tells that from a head that has gone back. The manual says to empty the prefix first.

**Test:** `UnseenDamageStoriesTest.aDoublingReplacesAnUpperHalfThatARestoreHasLeft`.
