# An import reported success, and there was no table

**Found by** the test of bulk imports, in 0.2.0.

**How it showed.** `firth import --id X`, a drop, and the same command again: "committed 3 row(s) as version 1", and exit 0.

**Cause.** The planner asked whether the table still stood only for IDs that it had chosen itself. A node answered a repeated plan in the same way, so the Spark example and both clients had the fault too.

**Fix.** The planner and the node both refuse the plan, and ask for another ID. The status and a repeated commit still say "committed", which is what happened.

**Test.** `CommitChecksTest.aPlanIsNotAnsweredWithSuccessOnceItsTableIsDropped`. **Cost.** None.
