# A step of a node's clock moved an import's grace period

**Found by** reading, after the test of the core had shown the same in the collector of tables. Only files that no version needs were at stake.

**Cause.** The collector of imports compared its own time of day with times from another node and from the store.

**Fix.** It asks whether the store has held the outcome, and the latest late report's marker, for the grace period.

**Test.** `CollectorClockTest`. **Cost.** One listing for each closed import in each sweep, until its first look.
