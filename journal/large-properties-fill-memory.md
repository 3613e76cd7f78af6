# Tables with large properties ran a node out of memory

**Found by** the test of the operator's tools. On a node of 1200m, the 30th table with 7 MB of properties ended the process.

**Cause.** The caches weighed a table's snapshots and counted its columns, but left out properties and columns' comments.

**Fix.** They now weigh all of a metadata file's text, once for each version that they hold.

**Test.** `WideTablesCacheTest.propertiesCountAgainstTheBudgetToo`.

**Left.** Nothing limits how many such tables, or namespaces, are being read at one time.
