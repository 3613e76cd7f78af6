# A slow answer let a spool's old rows into a new table

**Found by** the check of [the fix for spools and drops](spool-filled-the-next-table-of-its-name.md).

**How it showed.** A robot wrote a row while it was offline, and some seconds later its table was dropped and made again. When the robot was back, the store refused lists for 25 s. The old row entered the new table, and nothing was reported. Without that fault, the row was set aside.

**Cause.** The node says how long ago the drop was. Both clients counted back from when they had first asked, though the call repeats itself for up to two minutes. So the drop seemed earlier by all of that wait.

| Option, by reasoning | Verdict |
|---|---|
| Ask again until an answer is quick | It never ends on a slow link |
| Count from the answer's arrival | It lets no old row in, but refuses a good write that follows a quick drop and create |
| **Count from the question, but from no more than a second before the answer** | Chosen. S3 gives the drop's time only to a second in any case. |

**Cost.** If the answer itself takes over a second to arrive, writes from just after the drop may be set aside too. They are reported, and can be resent. Writes from the last second or two before a drop can still pass for later ones.

**A wrong guess.** We expected a wrong clock on the store to do the same, since the node subtracts the store's time from its own. Two minutes of skew did nothing, as the nodes' shared clock follows the store's.

**Tests:** `SpoolRecoveryTest.norDoTheyIfTheTimeOfTheDropIsSlowToCome`, and its namesake in `test_spool_recovery.py`.
