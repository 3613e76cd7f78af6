# An erasure lost its first version to thinning at every try

**Found by** `ErasureStoriesTest.followersGetAllOtherRowsFromBeforeAnErasure`, once [a trial of a new check of the clock](../decisions/checking-the-clock.md) had shifted its random draws. The erasure had not ended after 300 s, and failed every 7 s with "The history changed during the erasure".

**Cause.** An erasure cuts the history at the oldest true version after its seal. Once thinning had passed the seal, that was the oldest of the recent versions. Making its root took 6 s, and beside streams it was thinned within 3 s. Each try then chose the next.

We first took it for a race with a period that happened to match. Printing the failed condition showed that the chosen version was gone every time.

By reading, the chase ends with the next slot of ten minutes, whose first version the history keeps. The default wait in `expiring` is that long, so it takes a short grace period to see it, and a short age limit for it to last.

**Fix.** The thinner keeps the version at which each sealed erasure will cut, for up to an hour after it was last the current one. The erasure and the thinner find it with the same function.

| Option | Result |
|---|---|
| Cut at the current version | It would take the recent ones from their readers. Not built. |
| Keep the version for as long as the erasure is sealed | It ended the chase. But a tag can block an erasure for weeks, and that version, with rows that retention had since removed, then outlasted the age limit. The second test shows it. |
| Keep it only within the age limit | With a short limit, new roots chase the erasure as joins did. Not built, but the test's second case is that one. |
| **Keep it for an hour** | Both tests pass. An erasure that was blocked for longer gets a later version, which is young or the first of a slot. |

**Cost.** While an erasure is open, one version can outlast an age limit of under an hour, and joins split at it. Nothing new is stored. A node of 0.6.0 that thins the table does not keep the version.

**Tests:** `ErasureBesideThinningTest`, whose three cases fail without the fix. My first version passed without it: it held back one put of the root's manifest, and the hedged copy went through. It now holds every put of that key.
