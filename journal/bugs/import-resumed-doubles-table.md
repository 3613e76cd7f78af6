# A resumed import added to a table that another had loaded

**Found by** the test of bulk imports, in 0.2.0.

**How it showed.** An import into an empty table was killed, the job was run under another ID, and the first was resumed. No run had `--append`, and every row was there twice.

**Cause.** Only the planner looked for an earlier load, and only when it made a plan.

**Fix.** A plan may say `"append": false`, as that of `firth import` does, and the commit's swap checks it. The commit can be told to append after all, or a second, different load would have to be done again from the start.

Over the API the default is still to append, unless the job is [seen to be run again](import-run-again.md).

**Tests.** `CommitChecksTest.ofTwoFirstLoadsOnlyOneCommitsUnlessToldToAppend` and `test_a_second_load_needs_append_if_its_plan_says_so`. **Cost.** None.
