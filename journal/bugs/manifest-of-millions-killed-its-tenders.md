# One manifest killed each node that tended its table

**Found by** the test of sizes. An engine appended 3,000,000 files in one manifest of 78 MB, to a table with retention. The node that tended it died, and so did the next.

**Cause.** The limit on a manifest counted compressed bytes, and the index of manifests gathered and sorted every URI, to find four ranges of them.

**Fix.** The ranges are joined whenever there are 32,768, and the collector keeps only the URIs that it looks for. That alone kept all three nodes alive. Thinning and the check of damage no longer list a manifest's URIs either.

Retention, erasures and the collector still hold something for each file that they take from one manifest. So a commit is now refused if a manifest has more than one file for each 5 kB of `--memory`, and over 524,288. My first floor was half that, and refused the tester's control, a manifest of the 8 MB that Spark writes. Reading a manifest in slices would need no limit, but Avro's blocks cannot be found without decoding those before them, and I did not build it.

**What is left.** A larger manifest that 0.6.0 accepted can still fill a small node once its files expire or are erased.

**Tests:** `LargeManifestsTest.soIsOneOfTooManyFilesHoweverSmallItIs`, which failed before, and `theRangesOfMoreFilesThanAreHeldAtOnceTakeInEveryOne`, which guards the new joining: the collector deletes files on the word of those ranges.
