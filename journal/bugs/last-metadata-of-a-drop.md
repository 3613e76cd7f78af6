# The last metadata file of a dropped table could lack rows

**Found by** `DropStoriesTest.theyDoSoInTheMiddleOfADoubling`, when other work shifted its seeds. The file whose name sorted last had 7 rows of 16.

**Cause.** The last flush had written a checkpoint, so the drop wrote no file. A swap on a stale head had lost to that flush, and left a file of the same number. Only a random part of the names told them apart.

**Fix.** A drop always writes the file. Swaps that lose to the drop itself began from the same rows.

**Cost.** One put. **Tests:** that story, and `LateDropTest.aDropsMetadataFileSortsAfterAnyThatALostSwapMayHaveLeft`.
