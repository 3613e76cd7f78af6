# An erasure took its own rewrite for another's, and cost followers their offsets

**Found by** reading what was left of [erasures that overlap](overlapping-erasures-took-offsets.md). A table had a file that an engine had rewritten. One erasure copied it, and a second began minutes later, while the first was `expiring` or `deleting`. Followers then lost every offset up to that file, with an error. Run one after the other, the same erasures cost them nothing.

**Cause.** An erasure marks its copies for followers as untraceable if an expiring version is another erasure's and has removed an engine's file. Versions do not say whose they are, so beside any other erasure it counted its own too.

**Fix.** An erasure rewrites only after its cut. So before it expires the history, it reads the others' records, and counts only versions after the earliest cut of those that have yet to expire it. A damaged record counts for all versions. The earlier ones are then treated as when the erasure is alone.

| Option | Verdict |
|---|---|
| Put the erasure's ID in its versions | Exact, but users choose IDs, and may name the person in them. A version can stay for days. Not built. |
| Leave out of the copies the rows of every sealed erasure | It would also cover two that rewrite at once. But the other may be cancelled, or have rewrites after this one's seal, and followers may skip only erased rows. Not built. |
| **Go by the others' cuts** | Chosen. It stores nothing new. |

**Cost.** One get for each other open erasure of the table, at each try to expire.

**What is left.** Two erasures that rewrite an engine's files at the same time. `ReplayTest.erasuresThatOverlapAndBothRewriteAnEnginesFileKeepItsLoggedRows` is still expected to fail.

**Tests,** in `ReplayTest`: both cases of `anErasureThatBeginsAfterAnothersRewritingKeepsTheLoggedRows` fail if every version counts, as before. If none counts, `aRowThatWasUpdatedToMatchIsNotKeptByAnErasureThatBeganFirst` and `...ThatExpiresFirst` fail, since an erased row stays in a copy.
