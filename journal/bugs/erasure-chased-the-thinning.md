# An erasure lost its first version to thinning at every try

**Found by** `ErasureStoriesTest.followersGetAllOtherRowsFromBeforeAnErasure`, once [a trial of a new check of the clock](../decisions/checking-the-clock.md) had shifted its random draws. The erasure was still `deleting` after 300 s, and failed every 7 s with "The history changed during the erasure".

**Cause.** An erasure cuts the history at the oldest true version after its seal. Once thinning had passed the seal, that was the oldest of the recent versions. Making its root took 6 s, and beside streams it was thinned within 3 s. Each try then chose the next.

We first took it for a race with a period that happened to match. Printing the failed condition showed that the chosen version was gone every time.

**Still open.** The commit "Thin no version at which an erasure will cut the history" has the thinner keep that version while the erasure is sealed, and the seed then passed. It was taken back with the trial, as no other test of erasures had run on it. Cutting at the current version instead would take the recent ones from their readers.

**Test.** None. The story shows it only in the commit before that one.
