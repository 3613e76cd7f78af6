# The stand-in started on a cut journal of 0.2.0

**Found** by the test of the fixes for damage. A folder of 0.2.0 has no `confirmed`, so a journal that had lost its end passed for one whose last write was torn.

**Fix.** A journal of such a folder that ends within a frame is refused, and left as it is. A killed process leaves whole frames, so only damage, a power loss or a full disk leads there.
The message gives the length to truncate it to, for an operator who knows that it was one of the latter. That step is the cost.

**Test.** `JournalDamageTest.aCutIsRefusedThoughNothingRecordsTheJournalsEnd`.

**No fix** exists for a cut exactly between two frames. Bodies are written before their frame, so the folder is then byte for byte what a kill before the append leaves. Its files are kept, as before.

The same goes for a store of one process that starts on an empty or older folder once every node has stopped: nothing is left that knew the newer one.
