# The collector fell behind, and the store kept growing

**Found** in a run of one node with 40 tables, ten seconds of history and a grace period of 15 s. The store grew by 80 MB/s, although nearly every file was soon merged and should have gone. The simulation showed the same within two minutes.

**Cause.** A commit that lets go of snapshots leaves a note. A sweep followed these one at a time: the note, its lists, and then each list's manifests, which is about five trips. With four tables at once, a node took up two or three notes a second, and these tables made eight. A backlog only made the next sweep longer.
Short history only brings that on sooner. By arithmetic, a node that tends a few hundred busy tables makes as many notes with the defaults.

**Fix.** A sweep reads all its notes, then all their lists, and then all the manifests, each several at a time. So a backlog adds few trips.

| Simulated time | Notes waiting, before | After | Files that no version has, after |
|---|---|---|---|
| 70 s | 274 | 184 | 645 |
| 110 s | 495, and 6 more each second | 209 | |
| 250 s | | 203 | 874 |
| 430 s | | 228 | 888 |

**Wrong guesses.** We first suspected that thinning kept the old files reachable. After the fix, manifests and small files still grew, which looked like two leaks. The manifests levelled off after five minutes: those of a synthetic snapshot have a deadline 256 versions ahead, and wait for it. The small files were live, and just too large to merge.
The first run was not repeated on real processes. Its store drops large segments to save memory, and today's nodes take that for damage.

**Test:** `MuchGarbageTest.theCollectorTakesUpManyNotesInLittleMoreTimeThanAFew`. Without the fix, 369 notes are left.
