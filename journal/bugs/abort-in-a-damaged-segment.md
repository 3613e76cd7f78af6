# A damaged segment hid an abort

**Found by** seed -7991, one of 10,000 with writes of several keys at c8d530bd. An heir handed a bucket on with 26 rows, of which 22 counted.

**Cause.** Once an owner has logged an abort, the coordinator forgets it, and its record then reads as a commit. That note lay in a segment whose index was corrupt.
The segment's trailer names only the buckets that have rows in it, or the first if none has. I had taken that to stop the whole table, but an heir hands the other buckets on, and so gave one of them the aborted rows and their IDs.

**First fix, withdrawn.** A damaged segment also held up every bucket that had a tentative part before it (374beaea). That passed the seed.
On a second reading it leaves a hole: the aborted part may have been trimmed, while later parts whose offsets still count its rows have not. I did not reproduce that.

**Fix.** A segment's trailer names the buckets of each abort that it notes, as it names those of its rows. Nothing has to be inferred, and the first fix is deleted.

A story now takes these steps: an owner notes an abort and dies, its seal is held until the coordinator has forgotten, and the segment's header is corrupt.
With neither fix, 6 of 10 seeds hand a bucket on with the aborted rows. With this one, none of 30 does. The story's first form passed without any fix, since it held the seal for only 2 s.

A rescue that begins before the seal can write the aborted rows into a file. It offers that file only together with the flushes of the later parts, and the damaged one fails.
