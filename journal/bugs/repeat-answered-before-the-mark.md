# A new owner answered a repeat before it had checked its bucket

**Found by** the test of the write path, by reading two changes side by side. It was never released.

**How it showed.** After a planned move, the new owner logs at once, but answers nobody until it has compared the bucket's record with the head and raised its mark. In the simulation, with the mark's put held, a write of many keys waited as it should, and its repeat was acknowledged as a duplicate, in three seeds of three. Two tries on real processes, with a drain and repeats over HTTP, did not show it, and we did not trace why.

The rows were durable. But without the mark, nothing would have named the damage if the store had then given back the bucket's earlier record.

**Cause.** A repeat used to wait for the whole log, and the check was added to that wait. Another change let a repeat skip the wait if its first try was durable, and so skipped the check too.

**Fix.** The short cut needs a checked bucket. Until then a repeat waits as it did before.

**Cost.** For a trip or two after a planned move, repeats wait for the check, as new writes do.

**Test.** `PreparedMoveStoriesTest.norDoesItAnswerARepeatOfWhatItHasLoggedMeanwhile`. Its first form repeated only one bucket's rows, and was rightly refused.
