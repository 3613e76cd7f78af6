# A few writes with one large map each ended their owners

**Found by** the test of the operator's tools. Four writes of 27 MB, each with a map of 2,600,000 entries, ran two of three nodes of 1200m out of memory.

**Causes.** The JSON parser kept each key of a map in a hash set, at about 100 bytes a key. The owner then sorts a map's entries before it logs them. It sorted boxed numbers in a stream, and started as many sorts as it had threads.

**Fix.** The parser uses the row checker's test for a key that is given twice, which takes 8 bytes a key. The sort works on two arrays of `int`. All of a node's tables take turns at one gate, which lets in 8 MB of shares, or one larger share alone.

On three cores the finder's four writes did no harm, as fewer sorts ran at once. Eight writes, with the JVM told of eight cores, ended all three nodes.
The finder and I both blamed the sort alone, and with that mended all three still ended. A histogram of the heap showed the parser's set.

**Tests.** `LargeMapTest`, `MapOrderTest.aSortTakesAFewTimesItsSharesBytes` and `largeSharesOfAllTablesAreSortedInTurn`.

**Cost.** A share of over 32 kB in a table with a map may wait for another table's sort. That wait was not measured.
