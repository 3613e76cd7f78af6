# A drop that kept the files lost the last acknowledged rows

**Found by** the check of clients' records against the promises, on 0.2.0: in 27 of 30 drops without a purge, a row that was acknowledged just before was in no file. The manual excused it.

**Cause:** the drop swapped the head first. Owners then discarded what they had not flushed.

## Fix

A doubling already closes every bucket with all its rows committed, through deaths, pauses and cuts, and whoever meets it finishes it. So such a drop is a doubling.
Its first swap sets `dropping`, and the table leaves the catalog. Its last swap leaves the tombstone, and writes a metadata file with the last version, which nobody may have loaded.
If a real doubling is under way, the drop only sets the flag. A purge still swaps the tombstone at once, as its rows are to be deleted.

| Option | Verdict |
|---|---|
| Ask owners to flush, and then drop | Rows that are taken in between are lost, and a pause makes that any length |
| Flush after the tombstone | The rows would be in files that no version names |
| Close the records with nothing in the head | If the node dies halfway, nobody knows whether to finish or to reopen |
| Give up on the rows after some seconds | A slow takeover would lose them |

Only damage is a reason to drop without the rows. The dropping node asks the committer, the owners and their heirs for it every 2 s.
Rows that no node can flush for another reason would hold the name for ever, so a purge may overtake such a drop.

At first writes by name got 404 from the first swap. The stories showed that as a wrong refusal. Now they are held as in a doubling, and so help to finish a drop whose node has died.
My first metadata file lacked the tail, which the story caught by counting its rows.

**Cost:** such a drop takes as long as a doubling, and after 15 s is answered with 503 and goes on. It leaves twice as many closed bucket records. Heads have format 3.
If its node dies and the table is idle, the collector's next pass finishes it. Until then its namespace cannot be dropped.

**Tests:** `DropStoriesTest`. The simulation's reader now accepts a 404 from the first swap on. Every check of rows still holds until the tombstone.
