# A review of the fault tests that changed with the work on speed

Each test that existed at 913d55d0, and was changed or deleted by f51c637e, was read beside what replaced it. The reviewer wrote none of those changes. Tests that only follow a new signature, or only gained cases, are left out.

**No time limit was raised, and no seed or load made easier, in a test of lost, doubled or misordered rows.** Four tests are weaker, since the behaviour that they pin has changed.

## As strict, or stricter

| Before | Now | Why |
|---|---|---|
| `MissingSeedsTest`, expected to fail | Four stories | Every new message redraws a seed, so the seeds pinned nothing. The stories script the causes, with the usual 10 s or tighter limits. Both seeds pass too. |
| `WriteDuringCommitTest` | `ClaimsTest` | It requires exactly one winner, where none was allowed, and holds up each kind of object in turn. |
| `OneCommitterTest.aLargeFlushWhosePartIsLostIsSentAgain` | `aLargeOfferThatIsLostIsSentAgain` | Parts are gone. The size and the limit are the same, and it checks that the offer was sent again. |
| `RetentionTest.norDoTheLastOfThem`, expected to fail | Five cases | It looks every hour, and also requires that younger rows stay. |
| `OverwritesOfImportsTest.norIfItsCommitIsAlsoDelayed`, expected to fail | Five cases | They include the old one, and require the refusal by name. A narrower case is now expected to fail. |
| Two cases of `SlowNodesTest`, expected to fail | The same, expected to pass | Their bodies are unchanged. |
| Seven Python tests of imports and `firth write`, expected to fail | Expected to pass | Each keeps its case, or a harder form of it. That of a token for imports now has nested JSON instead of CSV, so it no longer tries an empty CSV cell. |
| `LogTest.largeSegmentsDoNotWaitForEarlierOnes` | Half the bytes | The size at which a segment stops gathering was halved too, and the bounds are the same. |
| The removal of "a planned move cuts the flush that has its tail" | Follows the code | It was run again, and is caught. |

## Replaced by a test of something else

| Before | Verdict |
|---|---|
| `WokenNodeTest.itTakesNoWriteUnderARevokedTokenThoughItsClocksShowNoPause`, expected to fail | **It was wrong.** It stopped nothing, and forbade a write just after a revocation, which may take 10 s. `test_stopped_clocks.py` and a story do stop a node's clocks, and the story fails without the safeguard. Both cover only a node that passes writes on, to an owner of this release. |
| `OfferPartsTest`, expected to fail | **Narrower.** It bounded the sum of 16 owners' offers. `UploadSlotsTest.aFlushHoldsFewOfItsFilesEntries` bounds one flush, which would hold that case to 8 MB of its 32. Nothing bounds or tests the number of flushes that wait with a committer, as [the bug's record](../bugs/offers-fill-their-committers-heap.md) admits. |

## Weaker, since the behaviour changed

| Test | What is no longer required |
|---|---|
| `ReliefTest` | That a node whose CPU is full is relieved while others rest. It must now be late too. In return, a late node may not rest at all. |
| `CommittedOffsetsTest` | That a new group has no offsets just after a restore. For a week it reads from the start, even with `latest`. In return, the case of skipped rows passes. |
| `ConversionTest` | That a line with only `}`, or one that starts with a comma, costs only itself. The row before it is now bad as well. In return, every tear of six layouts is tried. |
| `test_trino.py` | That a replacement works 1.1 s after an import. It waits 5 s, and the refusal is said to last about 2 s, so it would miss one that grew to twice that. |

`CoordinatorStoriesTest` also expects 60 to 70 bundles of a steady gateway, where it expected 8 to 20. That is the cost of [the common beat](../decisions/bundles-on-a-common-beat.md), and no fault test.

## Not reviewed

The reviewer changed one story. `PreparedMoveStoriesTest.aLateReadOfTheHeadShowsNoDamage` failed in one seed of three: it held all of the new owner's reads of heads, so that node rightly gave way before its rows were committed. It now holds every node's reads, and waits for the head instead of a reader. It still fails without its safeguard.
