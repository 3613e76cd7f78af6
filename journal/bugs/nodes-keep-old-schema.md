# Nodes convert writes by an old schema

Found by the test of the core. After a column was dropped and added again, renamed or widened, writes were acknowledged with the value null, in the renamed column, or rounded.
A node that only forwards, and an open Flight stream, went on so for ever. An owner did for about 2 s from its next write.

`KnownTables.named` never read the head again, a stream kept the table that it opened with, and an owner learned only from the answer to a flush. See [table-revisions.md](../decisions/table-revisions.md) for the fix and its costs.
Test: `test_values_stay_with_their_names`, and `RevisionStoriesTest.onceAChangeIsAnsweredNoOwnerTakesRowsForTheOldRevision`.
