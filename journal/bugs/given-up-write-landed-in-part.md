# A write that the Java client gave up landed in part

**Found by** the second test of the core. After an outage of 130 s, 18 and 27 of 320 writes had one of their two rows in the table, for good.

**Cause.** The client gave up one lane, with the young writes in it. Their parts in other lanes went on, and a part that is sent again is tied only to the unanswered ones. So it went alone. The last refusal of an ask had the same flaw.

**Fix.** Giving up a part gives up its whole write, and all that follows it in any lane, so that nothing is written after a gap. The refusal of an ask withdraws its writes, as that of a share does. And a refused part never leaves the tie.

**Test.** `SessionGivingUpTest`.

**Cost.** One bucket that is out for two minutes now fails younger writes to other buckets too, if they follow a write that they share with it.
