# Versions are false cuts if the store's machines disagree on the time

**Found by** the test of the fixes for versions. **Not fixed,** and new in this release. With one of three store processes steadily 5 s ahead, 26 of 77 and 50 of 81 versions were false cuts, and rows took up to 21 s to be visible.

**Cause.** Nodes now take their time from the store. A reading's key is random, so any machine may stamp it, and a reading that contradicts the bounds replaces them.

The change stays, since a wrong clock on any one node used to do the same, and nodes are many more than the store's machines.
The likeliest fix is to put all readings in one folder, which the stand-in keeps on one process. It has not been tried, and would not help on a store that spreads a folder.

**Test,** expected to fail: `StoreTimeLoopTest.theTimeIsSteadyThoughTheStoresMachinesDisagree`.
