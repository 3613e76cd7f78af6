# Reports of many small files timed out

**Found by** the test of today's fixes. Six workers each reported 9,000 small files to one node, on a store of 50 to 200 ms. Their reports timed out, and a one-file report waited behind them.

**Cause.** [Copies](import-file-replaced-after-commit.md) ran 32 at a time whatever their size, in one queue. That is 256 files a second, or 210 s for those parts.

**Fix.** A node has 256 places for copies, and a file takes one for each MiB, up to eight. Small files are thus copied as fast as their footers are read, and large ones 32 at a time as before.
Each report queues at most 256 places, so reports take turns.

**Cost.** Copies may hold 256 of a node's connections to the store. Footers are still read in one queue, as in 0.2.0.

**Tests.** `CopierTest`.
