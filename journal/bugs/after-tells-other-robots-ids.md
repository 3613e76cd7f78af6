# A robot's token could learn which IDs other robots had written

**Found by** the test of the guards, on 0.2.0. A share of `robot-1` that named an ID of `robot-2` as its `after` was acknowledged if that ID was written, and got `out_of_order` if not.

**Cause:** only a share's own ID was checked against the token.

**Fix:** such a share always gets `out_of_order`, from the first node. `forbidden` was the first choice, but it is final, and a good write that is pipelined behind one with a mistyped ID would have failed with it.

A 403 for another's import also named that import's table, and no longer does.

**Tests:** `BoundTokenTest`, and `ImportsTest.everyCallNeedsItsScopeOnTheTable`.
