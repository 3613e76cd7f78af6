# A table whose bucket record was lost could not be dropped

**Found by** the test of the operator's tools, in 0.4.0 too. The record was lost, the node restarted, and a write met the damage. The drop that the manual prescribes then got 503 for good, and so did a new table of that name.

**Cause.** Before it replaces a damaged record, the drop reads it again. That read took a missing record for one that never existed, so nothing was replaced, while the known damage refused the ordinary swap.

**The same mistake elsewhere.** A story for the opposite case, with no restart, showed that a purge on a node that had never read the record closed the bucket as unborn. It did not ask the living owner to stop.

**Fix.** The second read requires the record. A drop that finds none reads its mark, and if there is one, stops every node as for a corrupt record.

**Cost:** a drop makes two more reads for each bucket that has no record.

**Tests:** `DropStoriesTest.aTableIsMadeAgainThoughARecordWasLostWhileNoNodeRan` and `norDoesOneWhoseRecordIsLost`.
