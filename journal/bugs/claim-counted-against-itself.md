# A large request could be refused for its own bytes

**Found by** [the review before 0.4.0](../runs/review-before-0.4.md), by reading.

**Cause:** the heap's budget admits any work while little else is under way. `BodyBudget` counted the bytes that a growing claim already held as such other work. With full caches, a lone claim was refused on every try once it passed 64 MiB or a tenth of the heap, as the largest Flight messages and followers' rows can.

**Fix:** it passes what the claim holds, as the heap's own claims do. It costs nothing.

**Test:** `BodyBudgetTest.aLoneClaimCanGrowToAnySizeWhileCachesFillTheHeap`, which fails on 0.4.0. It was not shown on real processes.
