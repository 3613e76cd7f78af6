# Live nodes were deposed while a large cluster started

**Found by** `IdleClusterTest`, when a change of the clock shifted its random draws. Run with twelve seeds, it deposed one or two of 120 nodes in six of them. So it had passed by luck. A start of 1,000 real processes had once deposed eight.

**Cause.** A new bucket throttles, and refuses some node's heartbeat several times in a row while a watcher's gets through. The watcher froze it after 1.5 s, though it answered every probe and had no bucket.

**Fix.** Such a node holds nothing up, so it gets the 4 s more that a spare may leave between heartbeats anyway. It is still suspected as early, so it is given no bucket. None of the twelve seeds now deposes a node.

**Cost.** A spare that loses the store just as it is given a bucket that it does not hear of is replaced 4 s later. That bucket has no acknowledged rows yet.

**Test.** `IdleClusterTest`, unchanged.
