# Lists of large namespaces ended a node

**Found by** the test of the operator's tools. With 64 namespaces of 0.9 MB of properties each, eight lists at once ran a node of 1200m out of memory.

**Cause.** Only a record's contents tell whether its namespace has been dropped. Each list read 64 records at a time, whatever their size and however many lists ran.

**Fix.** The lists share a gate of 8 MB, and the store's listing gives each record's weight. Taking every large record for a live one would need no read, but would hide a corrupt one.

**Test.** `LargeNamespacesTest`. **Cost.** Lists of such namespaces are slow, as each still parses every record: on three busy cores, two of the eight had no answer in 60 s. Small records wait only behind large ones.
