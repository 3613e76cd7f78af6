# A very large call on a stuck table held up other large calls

**Found by** the work on [one budget for the heap](../decisions/one-heap-budget.md), and kept as a test that was expected to fail.

**Cause:** a call keeps its room for as long as its table cannot commit. One of nearly the limit filled the room of all large calls, and the spare room takes only an eighth of that.

| Option | Verdict |
|---|---|
| Free a waiting call's memory | Not built. It needs a commit that can be parsed again. |
| Let the spare room take a call of any size | Not built. A second stuck call would then hold up medium ones too. |
| Let a call pass while the heap's budget has room for it | Chosen. The budget already counts the stuck call. |

**Cost:** calls may together take more than their own limit, up to what the budget leaves for readers and upkeep.

**Left open:** a call that comes while the heap is short still queues behind the stuck one.

**Tests:** `JsonRoomTest.aVeryLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit`, which was expected to fail. `norDoesItOnANodeWhoseHeapIsShort` still is.
