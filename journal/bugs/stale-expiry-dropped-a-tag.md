# A stale expiry removed a tag, or the main branch

**Found by** the test of the engines, on 0.2.0. One job planned an expiry, another tagged an old version or rolled back to it, and the first then committed. The tag was gone; after the rollback the table read as empty.

**Cause.** Iceberg's builder removes the names of the snapshots that it removes, and an expiry states no requirement about names.

**Fix.** A commit that loses a branch or tag without asking for that gets 409 (`HistoryRules`). The Java library then plans again.

**Test:** `EnginesNamesTest.anExpiryThatWasPlannedBeforeASnapshotWasNamedIsRefused`.
