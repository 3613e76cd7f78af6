# An engine's expiry crashed on the guard branch

**Found by** the test of retention and history, on 0.4.0. Spark's `expire_snapshots(clean_expired_metadata => true)` ended in a `NullPointerException` once the table had the branch `firth-expiry-guard`.

**Cause.** The guard's snapshot had no `schema-id`. The format allows that, but Iceberg 1.12 puts the ID in a set that takes no null.

**Fix.** The guard names the current schema, and follows it, so that it keeps no old schema alive. A guard of an earlier release gets the ID with the table's next checkpoint, such as after any change of a property.

**Cost:** one small put for each change of a guarded table's schema.

**Test:** `EnginesExpiryTest.itCanRemoveUnusedSchemasBesideTheGuard`.
