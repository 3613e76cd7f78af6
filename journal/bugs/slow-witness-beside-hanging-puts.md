# An owner whose puts hung kept its rows for over 10 s, if one witness was slow

**Found by** the simulation's seed 9102376, one of [10,000 fresh ones](../runs/fresh-seeds-before-0.7.md).

**How it showed.** One node's puts of files each hung for 5 s and then failed. It gave way 9 s after acknowledging a row, where 5 s is usual, and the row became visible after 10.1 s.

**Cause.** The node asked a witness to put a file in the table's folder. That one put happened to take a second, so the node took the table for one that nobody can write, and excused its own puts. It does ask the witness again, but did so only once its own next trial had *failed*. A put that hangs fails after 5 s, and on a real store after 30 s.

| Option | Verdict |
|---|---|
| Give the witness longer, or ask several | Not built. It makes the wrong verdict rarer, and delays the right one, for which other tables wait. |
| **Ask again each second, whatever has become of the node's own trial** | Chosen. It is what already happened when puts fail at once. |

The seed's slowest row now takes 7.7 s.

**Cost.** A table whose puts hang for every node costs a witness one more trial a second, as one whose puts are refused did already.

**Test.** `RefusedPutsStoriesTest.anOwnerWhosePutsHangGivesWayInTimeThoughItsFirstWitnessWasSlow` fails in each of its seeds without the fix. The older story beside it had only puts that fail in 30 ms.
