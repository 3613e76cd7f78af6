# A bucket that was given to a silent node waited to be sought again

**Found by** CI's seeds. In one of 4,500, three of four nodes were paused about 2.2 s apart, and a row missed the 10 s by about a quarter of a second.

**Cause.** A bucket of the second node was given to the third, which had been paused for 0.7 s and was not suspected yet. That node never wrote to it, so no heir handed it on.
It can be assigned anew once the log is sealed, but only when somebody seeks it. The committer had looked 30 ms before the seal, and looked again 450 ms after.

**Fix.** An heir remembers which of a suspect's buckets were sought, and assigns those that were never written to as soon as the log is sealed.

**Test.** `aBucketThatWasGivenToASilentNodeMovesOnWithoutBeingSoughtAgain` fails without the fix. The seed passes too, but that proves little, as it takes another course from the first takeover on.
This removes one wait, and not the [limit of failures in turn](failures-in-turn.md).
