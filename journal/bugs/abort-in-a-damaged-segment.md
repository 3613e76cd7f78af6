# A damaged segment hid an abort

**Found by** seed -7991, one of 10,000 with writes of several keys at c8d530bd. An heir handed a bucket on with 26 rows, of which 22 counted.

**Cause.** Once an owner has logged an abort, the coordinator forgets it, and its record then reads as a commit. That note lay in a segment whose index was corrupt.
The segment's trailer names only the buckets that have rows in it, or the first if none has. I had taken that to stop the whole table, but an heir hands the other buckets on, and so gave one of them the aborted rows and their IDs.

**Fix.** A damaged segment now also holds up every bucket that has a tentative part before it.

The seed fails without the fix and passes with it. No story covers it yet, and other changes will redraw the seed.
