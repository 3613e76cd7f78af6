# A view refused a replacement whose schema it already had

**Found by** the test of the guards. Of two `firth table view` commands that ran together, one got 400, "Cannot set last added schema: no schema has been added".

**Cause.** A commit names the schema and the version that it has just added as -1. Iceberg's builder drops an addition that equals one which the view has, and then knows no last one. So any replacement with a known schema was refused, even with other SQL.

**Fix.** `ViewUpdates` puts the known schema's ID in place of -1. That alone, by reading, would only have moved the refusal to the version, which is equal too when two commands race. So that version is made current by its contents.

**Cost.** None.

**Test:** `RenamesAndViewsTest.aViewIsReplacedThoughItHasThatSchemaAlready`, which failed with that error before.
