# `firth table alter` failed for a change that it had made

**Found by** the test of the core. While an owner was paused, the answer took over 4 s, and the command sent its commit again. The first had been made, so the second failed its requirement. A repeat that sets a property has no requirement, and could undo another's change.

**Fix.** The command names its commit with `commitId`, which becomes the ID that the head remembers. A repeat is then answered as the first would have been.

**Limit.** The head remembers 32 changes.

**Test.** `LateCommitTest.aCommitThatIsSentAgainUnderItsIdChangesNothing`.
