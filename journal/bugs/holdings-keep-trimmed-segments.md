# A slow checkpoint named segments that had been deleted, and its table stopped for good

**Found** by the simulation, seed 1013 of 1,500, once other changes had shifted its draws. After a storm, a table took no more commits, and heirs named eleven log segments as missing though nothing had damaged the store.

**Cause.** A checkpoint chooses which segments a late table keeps, and then stores the holdings that say so. If the table committed meanwhile, the trim deleted those segments, as it spared only what stored holdings keep.
When the owner then died before its next checkpoint, no heir could take the table over. The segments' rows had been committed, but later acknowledged rows stayed invisible.

**Fix.** The trim also spares what the holdings under way keep.

**Test.** `SlowCheckpointStoriesTest`. The seed passes with this change alone.

**Cost.** Such segments are deleted one checkpoint later.
