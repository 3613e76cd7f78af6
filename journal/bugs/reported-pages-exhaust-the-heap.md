# A report of 32 files of 21 kB ended a node

**Found by** the test of the guards, on 0.4.0. The risk was known from [the heap's budget](../decisions/one-heap-budget.md). Each file had three pages that decode to 45 MB, and the node had 2 GB and saw 32 cores.

**Cause:** a file was admitted by its stored size, and as many were decoded at once as there were background threads.

**Fix:** `PageWalk` reads the pages' headers, and stops if they need more memory than it has been given. `PageReads` then claims that much and resumes it. All of the imports' decoding shares a quarter of the heap.

The first version counted only stored and plain bytes. A second reading showed that Parquet's decoders also unpack a whole page of differences, or a whole run of bits, into arrays. A few kilobytes can stand for millions of those, so they are counted too.

**Cost:** large pages are decoded one at a time. That report, with 4.3 GB of text, is now accepted, and its whole run takes 73 s on four cores.
A packed run of over about four million indexes of zero bits is refused, also by the importer, since no size bounds it.

**Test:** `PageReadsTest`, which looks at what is claimed at the moment of decoding.
