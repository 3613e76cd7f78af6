# Nodes that fail in turn keep rows invisible for over 10 s

**Found by** the check of the clients' record: six of eight nodes were paused, one every 2.6 s, and rows took up to 14.4 s in one run of three. The simulation shows two causes. **One is mended for up to three heirs, and the other is open.**

## Each lost heir was waited for by itself

An heir that was paused at work took 1.6 s to be noticed, and the next took 0.8 s to get as far. Now, once any heir that has begun on a table is suspected, all the others begin on it at once. The head's offsets take the rows from only one.

The owner is paused, and then so many nodes just before they swap the head. These are the median and the slowest of 30 seeds, with a store of 150 to 200 ms.

| Heirs lost | Before | After |
|---|---|---|
| 0 | 4.0, 4.9 s | The same |
| 2 | 7.6, 8.8 s | 6.3, 7.4 s |
| 3 | 8.1, 10.0 s | 6.5, 7.5 s |
| 5 | 10.3, 11.8 s | 9.4, 11.1 s |
| 9 | 14.4, 17.4 s | 12.6, 14.6 s |

At first only the latest claim of a table was remembered, and nothing changed: the first heir to notice claimed it, and so hid the loss from the rest.

A node has four heirs. When all are lost, the next four must notice that, read the log and begin again, and they have heard none of the claims. To keep the 10 s with nine, nearly every node would have to rescue at once.
We did not build that, as it would multiply the work just when many nodes have failed.

**Cost.** The tables that a lost heir had not finished are rescued up to four times. That does not apply to long rescues, or at an heir whose rescues are slow.

## A version needs every bucket

The fix did nothing for the fault as it was found, which took 15.5 s in one more run on real processes. There the table is spread, and each node that is paused is both an owner and the committer.
A paused owner's rows can be committed about 3 s later: 1.5 s of silence, the freeze, the seal, the rescue's file, the manifests and the head. The version also needs every other owner's rows up to that time.
If the next owner is paused within those 3 s, its offers go with it, and the version waits for its takeover too. So the wait lasts as long as the failures do.

| Committers paused, of 8 nodes | Median | Slowest | Seeds over 10 s, of 40 |
|---|---|---|---|
| 3, one every 2.6 s | 8.2 s | 10.5 s | 3 |
| 6, one every 2.6 s | 9.8 s | 17.4 s | 19 |
| 6, one every 2 s (before the fix above) | 13.7 s | 15.0 s | 38 |

A version without those buckets would be no cut in time, so we keep the wait. One trace also showed 0.75 s between a new committer's swap and the arrival of a sender that had turned to letters. Saving that would only move the edge, so we left it.

## Tests

In `TimeLimitStoriesTest`, `heirsThatArePausedAtWorkCostOneWaitBetweenThem` shows the fix. `rowsAreVisibleInTimeThoughEachHeirIsPausedInItsTurn` and `rowsAreVisibleInTimeThoughASpreadTablesCommittersArePausedInTurn` are expected to fail.
