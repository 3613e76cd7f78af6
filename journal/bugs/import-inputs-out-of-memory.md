# Reads of a large plan's inputs ran a node out of memory

**Found by** the test of the guards, in 0.2.0. **How it showed.** 200 workers asked for 18 MB of inputs at once, and a node of 2 GB exited.

**Cause.** 64 reads were admitted whatever their size, and each answer is copied several times.

**Fix.** A node reads 32 MB of inputs at a time, or one larger answer, and refuses more with 429. A queue would have held all 64 places, and kept the catalog's readers waiting. Attempts count too, since a part's input can be as large.

**Test.** `CommitChecksTest.readsOfLargeInputsAreRefusedOnceTheyFillTheirRoom`. **Cost.** Of those 200 workers, 198 are told to ask again. A worker needs only its own part's input, which comes with its attempt.
