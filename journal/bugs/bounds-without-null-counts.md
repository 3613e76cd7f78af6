# A delete dropped an imported file's null rows

**Found by** the test of what Firth assumes of Parquet, in 0.2.0. **How it showed.** `DELETE WHERE charge < 10` dropped a whole reported file, with its rows whose `charge` was null.

**Cause.** Some writers leave out a null count of zero. The manifest then had bounds and no count, and Iceberg's strict evaluators take a missing count for zero.

**Fix.** Such a column gets no bounds, unless the file declares it required. Taking the missing count for zero would have kept the bounds, but the format does not promise that.

**Test.** `FileCheckTest.boundsCountOnlyWhereNullsAreCountedOrImpossible`. **Cost.** Engines skip fewer such files. Tables that have them already [must be rewritten](bounds-of-uuids.md#tables-that-a-release-wrote).
