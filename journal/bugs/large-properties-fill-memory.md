# Tables with large properties ran a node out of memory

**Found by** the test of the operator's tools. On a node of 1200m, the 30th table with 7 MB of properties ended the process.

**Cause.** The caches weighed a table's snapshots and counted its columns, but left out properties and columns' comments.

**Fix.** They now weigh all of a metadata file's text, once for each version that they hold.

**Test.** `WideTablesCacheTest.propertiesCountAgainstTheBudgetToo`.

**Left.** Nothing limits how many such tables are being read at one time. After a restart, one load of each of 64 at once still ends the node.
A head does not tell its metadata file's size, so a load cannot take a turn by weight, as [lists of namespaces](lists-of-large-namespaces.md) do. That was [fixed later](large-files-take-turns.md).
