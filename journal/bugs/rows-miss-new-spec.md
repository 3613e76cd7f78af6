# Rows are flushed under a spec that they were not checked against

Found by the tests of the core and of the guards. A forwarding node, a Flight stream and the stream protocol went on checking writes against an old spec, and rows already in the log were flushed under the new one.
One write made 60,000 or 400,000 files and missed the 10 s. The least int was put in the wrong `truncate` partition, so a filter missed it.

New rows are checked against the owner's revision, and the log keeps the spec that each share was checked against. See [table-revisions.md](../decisions/table-revisions.md) for the fix and its costs.
Test: `ChangedTableTest.everyWayInMeetsANewSpecsLimitsButARepeatStaysADuplicate`, and `RevisionStoriesTest.loggedRowsKeepTheSpecThatTheyWereCheckedAgainst`.
