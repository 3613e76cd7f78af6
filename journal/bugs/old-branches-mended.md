# A DELETE on a branch from before the upgrade dropped rows that it did not match

**Found by** the test of the fixes for history. `DELETE WHERE charge < 10` on such a branch dropped the rows whose charge was null.

**Cause.** Only the main branch was [mended](bounds-of-uuids.md).

**Fix.** One change now mends the tip of every branch. A branch that was level with the main one gets the same new snapshot, so `fast_forward` to it works.
The rule for looking again is now one: a branch or a new snapshot rests on a snapshot from before the mending that was no branch's tip.

Reading that code showed four more ways for a delete to meet old bounds:

| Way | Fix | Test, in `MendedBoundsTest` |
|---|---|---|
| A branch is made later, from an old version | It is mended too | `aDeleteOnAnOldBranchDropsNoOtherRows` |
| An engine plans by the answer to its rollback, without a load | The answer waits for the mending | `theAnswerToARollbackIsMendedAlready` |
| A rollback and a delete are one transaction | It is refused | `aRollbackAndADeleteInOneCommitAreRefused` |
| They share one swap of the head | The delete goes back, and then fails its own requirement | `aRollbackAndADeleteDoNotShareASwap` |

**Cost.** The first load reads the manifests of all branches, and copies them for each tip. In a table of an earlier release, a transaction that rolls back and deletes is refused even if the bounds are sound.

**Open.** `fast_forward` to a branch that was ahead of the main one is still refused if the main one was mended, since that has then moved. `set_current_snapshot` works.
Putting the mended snapshot under the branch would give two versions one number, and changing a snapshot in place would let a delete that was planned before pass its requirement. Neither was built.
Test, expected to fail: `aBranchThatWasAheadOfTheMainOneCanStillBePublished`.

**Open, and new with this fix.** The check of these fixes found that a branch that lagged behind the main one can no longer follow it by `fast_forward`, if it was mended. Replacing the branch once puts it back on the line.
Left unmended, it would give wrong answers and lose rows, which is worse. Putting its mended snapshot on the main line would give that line a version that lacks rows which its parent has. Neither was built.
Tests: `aBranchThatWasBehindTheMainOneCanStillFollowIt`, expected to fail, and `aBranchThatWasBehindTheMainOneFollowsItOnceItHasBeenReplaced`.

**A second look at both,** by reading only. The engine tests the ancestry itself, so the catalog cannot excuse it, and a stored snapshot would have to change.

| Way | Why it was not built |
|---|---|
| Give the tip mended manifests in place, and use up a number so that earlier plans get 409 | The collector does not read the list of a snapshot whose child kept all its manifests, so it would delete the new ones unless each child changed too. Copies of manifests also lose which files a snapshot added, which incremental reads need. |
| Put the mended snapshot under the child, with its parent's number | Lineage is worked out in the order of numbers, which a later thinning would leave wrong |
| Make the branch's mended snapshot a child of the main one's | The branch loses its history, in which sinks look for their last commit |

Each risks files or rows, to spare one loud error that has a remedy.
