# Retention never looked at a large import with null times

**Found by** the test of the tables. In a manifest of 1,024 or more imported files, each with a row whose time is null, rows of 2020 stayed for good.

**Cause.** Such a file has no newest time, and is split once its other rows are too old. The index of large manifests took the time in a file's name as the earliest moment for that, and imported files have none. It was too late for a streamed backfill as well.

**Fix.** The index uses the lower bound of any file that has a null or a time in the future, as retention itself does. Stored entries must not be trusted, so their field `age_column` is now `retention_column`. Each release takes the other's entries to have no age, and reads the manifest again. A new format of the index would have made the collector read every large manifest of every table again too.

**Cost.** Each large manifest of a table with retention is read once more.

**Test:** `RetentionTest.anImportsRowWithoutATimeKeepsOnlyItselfThoughItsManifestIsIndexed`, which failed before.
