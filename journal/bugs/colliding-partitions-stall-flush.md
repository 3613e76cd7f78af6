# Partitions that share a hash stalled a flush

Found by the test of the fixes for stuck tables. A write of 2,000,000 rows in 300 partitions with one hash was visible 82 s after its acknowledgement.

**Cause.** The rewritten encoder walked a group of runs once for each partition in it.

**Fix.** `Group.split` copies such a group apart in one walk, with ordered keys so that the map's search is no walk either. The rows are now visible after 3 s.

**Test.** `PartitionIndexTest` counts the looks at the runs. It calls the new method, so it was not run on the old code.

**Cost.** A group with several partitions has its index twice while it is encoded. Such a write is still slow to be acknowledged, as it was in 0.2.0: the run had its acknowledgement about 30 s after it began, on busy cores.
