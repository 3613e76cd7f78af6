# A tagged staged write could be published twice

**Found by** `HistoryModelTest`, once it made tags. A repeat of a cherry-pick doubled a file's rows.

**Cause** (read, and borne out by the fix). An engine looks among the ancestors of `main` to see whether a write has been published. A tag keeps the staged snapshot after an expiry has taken it, or its copy, out of them.

**Fix.** A commit is refused if its source was once current, or was published by a version that was, and is no newer than the root of `main`.

**Cost.** Such a write that was rolled back cannot be published again either, since nothing tells the two apart.

**Test.** The fifth case of `HistoryModelTest`, which failed before the fix.
