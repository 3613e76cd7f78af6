# An import committed under another spec that had its ID

**Found by** the test of what Firth assumes of Iceberg, in 0.2.0.

**How it showed.** While an import was open, Spark dropped a partition field, removed its spec and added another, which got the same ID. The import committed, and `WHERE id = 2` missed its row.

**Cause.** The commit checked only that the ID existed.

**Fix.** The swap compares the fields, sources and transforms with those in the manifest's header, as it does [the schema](import-into-changed-schema.md).

**Test.** `CommitChecksTest.aSpecThatHasTakenTheIdOfTheImportsIsNotMistakenForIt`.
