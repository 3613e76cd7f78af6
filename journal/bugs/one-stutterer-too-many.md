# One node too many gave way

**Found by** `HealthStoriesTest.onlyAFewOfManyThatStutterAreOutAtOnce`, when a change to heartbeats shifted its random draws. Four of sixteen nodes were out at once, where three may be. Over 40 seeds, it failed in two before that change and in five after it.

**Cause.** A node checked that the cluster could spare it, asked its witnesses, and gave way without checking again. In the three seeds that we traced, the third loss had reached the roster 0.3 to 0.6 s earlier.

**Fix.** It checks again after the witnesses' answers, which bring their roster.

**Left.** One seed of the 40 still fails, number 16. Its fourth node gave way 1.8 s after the third, whose loss had reached the roster only 60 ms before. News of a loss takes about 2 s to reach the roster, so nodes that give way at nearly the same time can still pass the limit. That costs capacity, and no row.
