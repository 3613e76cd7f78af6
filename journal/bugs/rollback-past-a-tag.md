# Any tag let a rollback by time take too old a version

**Found by** reading, when [the refusal of such rollbacks](rollback-by-time.md) was written. It was open in 0.4.0.

**Cause.** An engine sends the same request for a rollback by ID and for one by time. Firth took any tag on the last snapshot before a gap to mean that the user wants this very snapshot, even a tag that was made for an audit.

**Fix.** Only a tag named `firth_rollback` lifts the refusal. After the rollback the gap is no longer on `main`, so a tag that is left behind lets no second one into that gap.

**Cost.** A script that tags such a snapshot in order to roll back to it must use that name. The refusal gives it.

**Test:** `TimeTravelTest.anOrdinaryTagBeforeAGapLetsNoRollbackByTimeThrough`.
