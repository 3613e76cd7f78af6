# Commits grew a table's metadata until a node ran out of memory

**Found by** the work on [large calls](catalog-body-within-limit-kills-node.md). Each call was charged for its body, and none for what the table had already.

**Fix.** The committer estimates what building the new metadata takes, and refuses with 413 past a quarter of the heap, or 128 MB if that is more. Settings and snapshots are judged apart. With one limit, a table with too long a history could not have been given the property that shortens it.

**Cost.** One more walk over the metadata for each engine's commit. The factors are estimates, and were not measured on a heap.

**Tests.** `MetadataLimitsTest`, and `JsonBodiesTest.aTableCannotGrowInStepsPastWhatOneCallMayBuild`.
