# A node on a suspended machine did not know that it had paused

**Found by** the recording test of the core, on 0.4.0. It stood in for a suspension with SIGSTOP and a preloaded library that takes the pause off `CLOCK_MONOTONIC`, as Linux does. No real machine was suspended.

On waking, the node made a commit that had waited in its socket, after a later one and undoing it, in 6 of 6 rounds. It also acknowledged a duplicate for a dropped table (3 of 6), and denied an acknowledged write (1 of 6).

**Cause:** every guard against pauses measures with `System.nanoTime`, which stands still in a suspension.

## Fix

The last two answers no longer depend on any clock: see [the fence](stalled-owner-acknowledged-for-a-dropped-table.md).

For the first, a node's loops now read `CLOCK_BOOTTIME` on Linux, which counts suspensions. To all of the protocol, a suspension is then an ordinary pause.
Comparing with the wall clock would have needed no native call. But that clock also jumps when it is set, and [the shared time](suspended-machine-spoiled-cuts.md) must not follow such jumps.

**Cost:** a reading takes 56 ns in place of 35, in a loop on a busy machine. My first version passed a Java array, and allocated 64 bytes a reading. Each thread now has a buffer.

**What remains:** a hypervisor can stop all of a guest's clocks. Nothing inside can see that, and the waiting request is then like [one that the network delays](late-commit.md). Other systems than Linux still use `nanoTime`.

**Test:** `test_suspended_machine.py`, which failed before the fix. Its first version moved `CLOCK_BOOTTIME` on from a preloaded library, and failed with the fix too, since Java's linker looks the function up in the C library itself. The first case then held in 3 of 3 rounds.
