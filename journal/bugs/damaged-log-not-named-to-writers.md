# Writes were not told of a dead owner's lost log

**Found** by the test of the operator's tools. With a log's last segments or its owner's holdings missing, writes got "has no owner that answers", though the status named the object.

**Cause.** Such damage belongs to no one table, and a route looked only for damage of its table. Nor was it passed on to other nodes.

**Fix.** A route also matches what its bucket's owner left, by the rule that drops use, and nodes pass on damage without a table too.

**Test.** `LeftoversStoriesTest.everyNodeNamesTheLostEndOfALogToTheWritesThatWaitForIt`.

**Cost.** While such damage lasts, a node that has found it calls each of the others every 2 s.
