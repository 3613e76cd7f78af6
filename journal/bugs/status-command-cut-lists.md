# `firth status` cut lists in silence

**Found by** the fourth test of the operator's tools. It showed the refusals of 40 tables out of 50, with no word. 0.4.0 did so too.

**Cause:** the [fix of the status page](status-page-untrue.md) added the counts of refusals and of lagging tables, and the command used neither.

**Fix:** it gives each count whenever its list is shorter. It cost nothing.

**Test:** `StatusCommandTest`, which fails without the fix.
