# A published version did not say which rows it held

**Found by** the test of the engines, on 0.2.0. After a fast-forward, the current version had no `firth.offsets` or `firth.complete-through-ms`. Nor had the first version of `CREATE TABLE ... AS`.

**Cause.** Only snapshots that were new in a commit got those fields.

**Fix.** Every snapshot that joins the main branch gets them. No flush can lie between, as the branch must still descend from its old tip.

**Tests,** in `EnginesNamesTest`: `aVersionThatWasMadeAsideSaysWhichRowsItHoldsOnceItIsPublished` and `theFirstVersionOfATableThatIsCreatedWithRowsSaysItsOffsets`.
