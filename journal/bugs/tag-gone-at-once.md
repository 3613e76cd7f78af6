# A new tag was gone at once

**Found by** the test of the fixes for history. `CREATE TAG safe RETAIN 7 DAYS` on a table that had been idle for longer succeeded and made no tag. A delete just afterwards could then not be undone.

**Cause.** Our own change. Firth had never applied `max-ref-age-ms`, so a tag could hold deleted rows for good, and we made each of its expiries do so. Iceberg counts that age from the *snapshot*, and not from the tag.
That is tolerable in a procedure which someone runs. In one that runs within the tag's own commit, it loses the version that the user has just asked to keep.

**Fix.** The change is undone. Counting from the tag would need a time that Iceberg's metadata has no place for. An engine's expiry applies the limit, as with any other catalog, and the manual says so.

**Test.** `OldTagsTest.onlyAnEnginesExpiryEndsATagWhoseSnapshotIsPastItsAge`.
