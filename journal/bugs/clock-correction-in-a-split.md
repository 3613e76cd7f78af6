# A correction of the clock did not cross a split

**Found by** the second test of the core. Four nodes were split two and two, and the store's clock was set 10 s forward. Then 5 and 11 acknowledged writes were spread over two versions.

**Cause.** Only probes carried the timekeeper's correction, so one side made it and the other did not. An owner waits at most a tick for a round's time, and then dates its shares by its own clock.

**Fix.** A heartbeat carries the latest setting that its node knows. A watcher already reads the record of each predecessor that does not answer it, and however the ring is cut, each side has such a watcher. So this takes no new request.
Letters could have carried it, but they flow only while a table is written across the cut, and the first of them would come too late.

**Test.** `RoundsInTimeStoriesTest.versionsHoldWholeWritesThoughTheStoresClockJumpsDuringACut`.

**Cost.** About 120 bytes in each heartbeat.

## A step back during a round

The same test set the store's clock 60 s back while two pairs were cut, and 2 to 6 writes were parted. A round that was voted before the step had a time that no owner then reached, so each dated its shares by when it heard of the end.

A sequencer now takes no reports in the 4 s between the announcement of such a step and the step. Writes with several owners wait that long, once. `soDoTheyWhenItIsSetBackAtOneStroke` failed in 3 of 12 seeds without this.

That only narrowed the fault. It is closed by [counting the parts of a round](round-parted-by-a-step-back.md).

## Left

A side whose nodes have never heard the cluster's time ignores the setting. The base of the clock is not carried, so the sides drift apart as their quartz does.
