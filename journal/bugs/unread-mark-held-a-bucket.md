# A node that could not read the marks held a bucket for good

**Found by** the test of the fixes for damage. The store left one node's reads under `at-least/` unanswered. A bucket that it was given took no write for over 40 s, and the node said that it was ready.

**Cause.** A node looks into a slow key, to learn whether it has lost part of the store. Only whole reads and puts told it of one, and a mark is read by range. So were the segments of a dead log, and runs of IDs.

**Fix.** Ranged reads tell it too.

**Test.** `CutStoriesTest.anHeirThatCannotReadTheMarksGivesWay`.
