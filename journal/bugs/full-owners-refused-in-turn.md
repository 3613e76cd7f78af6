# Full owners turned a write of several keys away in turn

**Found by** reading, in the search for why `fleet-gateways` breaks the 15 s. The simulation then showed it, with six owners that robots keep nearly full.

**Cause.** A coordinator that an owner turns away waits in that owner's line, and gets a grant. It spent the grant on its next proposal. If another owner was full by then, the bundle was cancelled, and the first owner's turn was lost. So a write needed every owner without a grant to have room at the same moment. A comment said that the turn was kept.

**Fix.** The turn now belongs to the writes that were proposed with the grant. They keep it for as long as some other owner turns them away, so each waits in each line once.

| Robots' rows in a write | Most refusals of one write, and longest wait: before | After |
|---|---|---|
| 32 | 11, 1.4 s | 5, 1.1 s |
| 38 | 169, 14.5 s | 6, 1.1 s |
| 44 | No end of 25 writes in 40 s of CPU | 15, 2.4 s |

Those are two seeds of 25 writes, with buffers of 16 kB. Only one seed ended at 38 rows before the fix.

| Option | Verdict |
|---|---|
| Ask again every owner whose grant was spent | Each round then takes as long as the longest line, and is charged to the table again |
| Keep the turn in the coordinator | I wrote this first. Writes that need only that owner would use it up while the wide write waits, or else pass the owner's line for all that time. |
| Keep it in the write | Taken |

**Cost.** An owner no longer keeps the room while the write waits for others, so it can pass its window by one bundle of each coordinator. A grant that had expired allowed the same.

**Left.** An owner whose whole buffer is full refuses even a write that has its turn. With single writes of a third of the buffer, one write was refused 299 times, and waited 27 s.

**Test.** `FullOwnersStoriesTest.ownersThatFillInTurnDoNotKeepTurningAWriteAway`. The counter `proposals_turned_away` counts the refusals.
