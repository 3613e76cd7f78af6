# An import that 0.2.0 left open doubled its table

**Found by** the test of the import fixes. **How it showed.** It was resumed after the upgrade without `--append`, when another import had loaded the same file.

**Cause.** 0.2.0's plans do not say whether `--append` was given, and a plan that says nothing may append.

**Fix.** A commit takes `append=false`, which `firth import` and `firth import commit` send for such a plan unless given `--append`. Changing the node's default would have refused the commits of 0.2.0's programs, and a check at the resumption would have left a race.

**Tests.** `CommitChecksTest.aCommitMayForbidAppendingWhereThePlanIsSilent`, `test_a_plan_of_an_earlier_release_appends_only_if_told_to`. **Cost.** The command reads the status once more.
