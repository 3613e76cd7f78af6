# A step of a node's clock cut the grace period short

**Found by** the test of the core, on 0.2.0. With a grace of 60 s, a clock stepped two minutes ahead, and a loaded version's files went after 20 s. The simulation had stopped checking the grace period whenever it moved a clock.

**Cause.** Trash and purges held a due time by one node's time of day, and another's was compared with it.

**Fix.** They hold no time. The store's own date on the record is compared with a time that the store's clock has surely reached (`StoreClock.hasAged`).
Timing by the node's monotonic clock would need no store, but each restart would begin again, and a cluster that restarts hourly would collect nothing.

**Tests:** `DeletersTest.aNodesClockThatStepsAheadDoesNotShortenTheGracePeriod`, for both deleters. The simulation now checks the grace period under wrong clocks too.
