# 200 workers of a large plan ran a node out of memory

**Found by** the test of the operator's tools, with 0.9 MB of options and a node of 1200m that had not seen the plan.

**Cause.** Every call that missed the cache read and parsed the plan for itself.

**Fix.** One read of a plan runs at a time, and those who waited then find it in the cache.

**Test.** `SharedPlanTest`. **Cost.** A call for an ID that has no plan may wait for two reads.
