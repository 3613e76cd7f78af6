# A changelog doubled the rows of the oldest retained version

**Found by** the test of the engines, on 0.2.0. The oldest retained version was an `overwrite`. A changelog from the start inserted its new rows twice, and deleted one that it had never inserted.

**Cause.** The root held that version's files, and the version then added them again.

**Fix.** Behind such a root the version becomes a `replace`, which changelogs and streams skip. Its ID, its rows and its time stay.
A root with the parent's rows would have left the version as it was, but would hold the very files that a `DELETE` and an expiry are meant to erase.

**Tests:** `HistoryModelTest`, and `HistoryRootsTest.aRootOfTheSecondReleaseIsWrittenAgainSoThatNoChangelogRepeatsRows`.
