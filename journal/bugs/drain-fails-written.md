# `written` failed while an owner drained

Found by the test of the operator's tools. On a node that stayed, 2 of 21 questions got 503, "The bucket is changing hands", while every write succeeded.

**Cause.** A write is held for the next owner, but a question was tried once.

**Fix.** The node asks again every 200 ms, for the 6 s that it would hold a write. Each try makes the same check of the epoch as before.

**Cost.** Where no owner can be had, the 503 comes that much later.

**Test.** `AbsenceStoriesTest.aQuestionWaitsForTheNextOwnerAsAWriteDoes`.
