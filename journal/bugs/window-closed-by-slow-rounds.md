# The window for writes of several keys took slow rounds for a slow link

**Found by** the check of [that window](slow-link-flooded-by-whole-writes.md). With nodes cut from each other, a Java client's writes of 90 kB waited 19.9 s, against 8.1 s without it. In the simulation they waited 24 to 32 s.

**Cause.** A write counted until its acknowledgement, and the window grew only by what was acknowledged in 3 s. A round through the store takes longer than that.

**Fix.** A write counts until nodes have read it. An answer with any later tag on its connection shows that, and a window that is half full sends a ping with a tag, which the node now repeats. A write that must be sent again waits for its turn again.
The window thus grows with each network round trip, and can start smaller: 64 kB, plus the last second's bytes. With the old 128 kB and 3 s, writes were turned back on links of 32 kB/s.

| Option, not built | Why not |
|---|---|
| Remember acknowledgements for longer | From a cold start, doubling once in each round still takes half a minute |
| Go by plain pongs | Nodes send them unasked, just when a link is slow |
| Send an empty ask | Behind a balancer it would go through the store too |

**Tests.** `SlowRoundsTest`, where the longest waits are now 6.7 and 7.7 s; `TiedWindowTest`; a case of 20 kB/s in `SlowLinkTest`, which took 1.8 times as long before. On three real nodes that were all cut from each other, 3.6 MB/s waited up to 8.2 s.

**Cost.** Pings while a window is half full. An earlier node answers them with the tag -1, so its window grows only by grants and acknowledgements. At 12 kB/s, writes are given up in the simulation.
