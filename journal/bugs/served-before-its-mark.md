# A reader could see a version whose loss would go unnoticed

**Found by** reading. It was what [the mark for streamed rows](head-lost-streamed-rows.md) had left open, and needs a store that loses an acknowledged put.

**Cause.** The committer raises the head's mark after its version. If it died first, and the head then went back, a new node served the older version to readers that had seen the newer.

**Fix.** A node answers a load of a streaming table only once the mark has reached that head. It reads the mark once for each version, beside the load's other work, and raises it if the committer has not yet.

| Option | Verdict |
|---|---|
| Raise the mark before the swap | A committer that died between the two would leave a sound table counted as damaged |
| Raise it before the flush is answered | Readers do not wait for that answer |

**Cost.** One run of 75 s each, with one node, one poller, 41 or 42 versions, and a store that takes 50 to 200 ms:

| Median, and highest | Before | After |
|---|---|---|
| The first load of a version | 0.17 s, 0.40 s | 0.29 s, 0.62 s |
| A version's age when the poller has it | 0.38 s, 0.60 s | 0.57 s, 0.83 s |

While the store refuses puts of the mark, a load of a version that it has not reached fails.

**Test:** `UnmarkedVersionTest`.

**Left, and [fixed later](unmarked-version-left-the-log.md).** A version that no reader had loaded could be lost unnoticed in the same way. The story in `MarkStoriesTest` watched the store itself and made no load, so it still failed as expected. At first it was wrongly taken for a test of this fix.
