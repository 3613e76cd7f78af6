# A step of the store's clock cut the grace period short

**Found by** the test of the core, in 0.4.0 too. The store's clock was set back ten minutes. A table was then loaded and purged, and its file went after 43 to 49 s of a grace period of 120 s.

**Cause.** `StoreClock.hasAged` compared an object's time with a reading of up to ten minutes ago. An object that was put after the step looked older by the step's length. The same assumption, that the store's times only rise, [left erased rows](erasure-after-the-stores-clock-went-back.md) and [held erasures up](letter-dated-ahead.md). Each needed its own fix.

**Fix.** A node remembers when it first saw each object, by its monotonic clock. The object is due once it has been seen for the whole period, or once a reading that began after that sight says so. No later reading can make it older than an earlier one did, which also covers a step ahead. An object that is dated ahead no longer waits for the clock to catch up.

| Option | Verdict |
|---|---|
| Trust a reading for a shorter time | Only narrows the window |
| Take a reading before each deletion | Three requests for each object, and a step ahead still ages it |
| Use the monotonic clock alone | A cluster that restarts often would collect nothing |

**Cost:** a small entry in memory for each waiting object, and one more reading when an object comes due that is newer to the node than its last reading.

**Test:** `StoreClockTest`. Three of its four cases with a step failed before.

**Not covered.** A node that has no reading from before a step ahead, or that first sees an older object after its next reading, takes the step for time that has passed. A case of `StoreClockTest` shows that, and is expected to fail.

## An attempt to cover that

To such a node, a step looks just like time that has passed, unless it trusts its own time of day, which [was a bug too](clock-step-cut-grace.md). So we tried counting every age from the node's first sight of the object.
The marked case then passed, but `oldObjectsAreDueAtOnceOnANewNodeAndShareAReading` failed: a cluster that restarts within each grace period would delete nothing.
Three cases of `ErasedInputsTest` failed too. By reading, that is because an erasure judges old lists of inputs with a new `StoreClock`, so it left them. We took the change out again.

Not tried: counting from first sight only for trash and purges. Each restart would then delay erasures by up to a grace period.
