# A sender over its rate was refused only after the work was done

**Found by** a failure of `SecurityTest` before 0.4.0, whose output was not kept. The test was then loosened, on the guess that a client had sent its write again. The test of the guards also read that a compressed frame is expanded before the token or the rate is checked.

**Reproducing it.** The strict test's case for streams passed 100 times in a row on 0.4.0. With its process paused for about 3 s now and then, it failed in runs 38 and 42. Both times the next write got 503 from one node and 400 from the other, where one should have said 429.
The guessed resend did not show, though it is possible: after a lost answer, the second try would wait 1,000 s for the test's rate. Which of the two the first failure was is not known.

**Cause:** the rate was checked last, after the body was expanded, the table found and the rows converted. So any other refusal came first, as that 503 did. And the limit saved the node none of that work.

**Fix:** HTTP and streams refuse a sender that is in debt before anything else is done. A compressed frame needs a valid token that may write, and a key that is within its rate. A damaged one counts toward that rate. A namespace's rate can apply only once the frame is expanded.
Two threads could also each make a new bucket for one rate, and lose a charge. That is now one step.

**Cost:** one more look at the rates for each write, if any are set.

**Tests:** `SecurityTest.anInvalidWriteCountsTowardTheRateAtOnce` again requires a 429 for the very next write, and now from the same node. Its streams send single frames, which nothing repeats. Its five cases fail without the fix.
`anInvalidWriteThatIsHeldBackIsRefusedOnceTheRateAllows` has the Java client wait out a limit that stays in force, and get its refusal.
