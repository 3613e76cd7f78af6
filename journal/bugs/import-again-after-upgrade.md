# Files that an earlier release imported are added again under a new ID

**Found by** the test of the operator's tools. It needs a streaming table, since any other asks for `--append`. **Not fixed.**

**Cause.** Only this release claims [a load](import-run-again.md) under `imports/loads/`. The old plans are on the store, but nothing leads from a table to them.

| Option | Verdict |
|---|---|
| Search the outcomes at each commit | They are never deleted, so commits would get slower without bound, and one damaged record would stop all of them |
| Claim the old loads once, after the upgrade | Needs a stored mark that it is done. Old plans have no ETags and old parts no outlines, so their digests match no new ones, and a second kind of claim is needed |

Neither is small. The changelog has the step to take.

**Test.** `NightlyJobsTest.theSameRowsAreARepeatThoughAnEarlierReleaseLoadedThem`, expected to fail. It stands for the earlier release by removing the claims.
