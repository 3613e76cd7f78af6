# A new owner took writes behind rows that were already late

**Found by** `TailStoriesTest.theNewOwnerStopsOnceTheRowsThatItInheritedAreLate`, when other changes shifted its first seed. It showed in 1 seed of 60.
A bucket changed hands a second time, with a tail that was 7 s old. The next owner acknowledged a write 140 ms after it adopted the bucket, though that write could become visible only behind the stuck tail.

**Cause:** a table counted as late only from the next periodic review on. Its own rows grow late slowly, but inherited ones can be late from the start, just as the writes that waited come in.

**Fix:** a change of the inherited rows updates that flag at once.

**Test:** the same story, unchanged. It now passes 200 seeds.
