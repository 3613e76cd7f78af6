# A short suspension during a network cut spoiled versions

**Found by** the recording test of the core, on 0.4.0. A node that was cut from its peer was suspended for 1 s. For as long as the cut lasted, 13 of 25 versions held a write without the one that had been acknowledged before it.

**Cause:** the shared clock's base runs with the monotonic clock, so it fell a second behind. Only a peer's probe corrects it.

**Fix:** the same as for [the commit after a suspension](suspended-machine-answered-from-the-past.md). The base now runs on through a suspension. The first case then gave 0 of 21 such versions.

**What remains:** if a hypervisor stops all of a guest's clocks while it is cut from every peer, its time still falls behind. It could notice a large lag by the store's clock, which was not tried.

**Test:** `test_suspended_machine.py` shows that the loops' clock counts a suspension. No test checks the cuts themselves across one.
