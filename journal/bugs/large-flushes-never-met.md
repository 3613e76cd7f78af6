# Two owners' large flushes never met, and their table stopped for good

**Found by** the test of the core, with no fault. A backfill into 250 partitions of 100 text columns left 73 to 234 acknowledged writes in no version after 78 s. One legal write of 18 MB, with two keys and 9,000 partitions for each, did the same every time. No node logged anything.

**Cause.** A version needs every owner's flush at one node. An offer of over 8 MiB was thought too large for a call, so its sender kept it and claimed the head, and the others were to follow. When two owners did that in one tick, each took the role from the other about once a second, and neither ever had both flushes.

A second shortcut had the same fault in a milder form. Flushes that *seemed* to cover every bucket stayed on their node too. That was judged by counting buckets, so it also held for a rescue whose buckets had been moved away, and for a new sole owner whose idle bucket had a tail elsewhere. Each side then excused its own wait for 8 s, and rows took 10 to 12 s.

| Option | Result |
|---|---|
| Raise the limit to the transport's 64 MiB | It mends the two cases, and moves the cliff. Not kept. |
| One flush in each call, and refuse writes whose partition values could pass 64 MiB | Not built. A rescue's piece joins many writes, and one column can feed several partition fields, so we could prove no bound. |
| Put a large offer on the store, and send its key | Not built. It is one more kind of object that holds rows' values, for the collector and for erasures. |
| **Send a large offer in parts, and then ask by its ticket** | No limit on a call was left, but the heap was one, so [stored entries have since replaced the parts](offers-fill-their-committers-heap.md). The question that is repeated every 0.7 s is also small now. |
| Delete the second shortcut altogether | Built first. All heirs of a small table then sent their rescue to one node, so heirs that were paused in turn each cost a wait: rows took 12.5 s, and two more failures added 2.5 s where they had added under 1 s. |
| **Keep the shortcut, and ask the committer's own `Cuts` whether the flushes make a version alone** | Those stories pass again. The sender's test can no longer differ from the committer's. |

**Fix.** Flushes go to the head's committers whatever their size, and `Change.Claim` is gone. A node of 0.6.0 knows no parts, and [gets a large offer in one call](large-flush-waited-for-the-level.md), of up to 64 MiB. A sole owner is now excused without limit only while it is at work on a swap, since one that has just moved buckets away also looks sole.

A table whose rows are over 10 s old now says why, every 30 s in each owner's log, and under `LATE TABLE` in `firth status`. A committer's interim answer names the bucket that it waits for.

**Cost.** None in calm times. A committer holds all owners' offers until their version is made, as it did for small ones. Offers of over 8 MiB get no copies, so if their committer and then their sender fail, they wait for a second takeover.

**Afterwards,** the backfill's 2,184 writes all became visible, and the write of 18 MB did after 6 s. When fifteen light tables were gathered on single nodes, the slowest row took 3.2 s in three runs. A fourth run, on a machine with twice as much work as cores, took 15.6 s, and was slow in every table.

**Tests:** `OneCommitterTest`, all of whose cases failed before.
