# A late copy of a cancelled proposal stopped a table for 6 s

**Found by** the simulation's seed 9104054, once [its first miss was fixed](doubling-behind-other-waits.md) and it drew other faults. A write waited over 15 s, of which 6 s were a doubling in which no bucket closed.

**Cause.** A proposal can arrive twice, as it is sent again when its link is slow. An owner forgot a cancelled proposal within 0.1 s, so a later copy reserved room anew. Nothing is logged past the next tick while a reservation is open. Such a one ends when the coordinator's record has passed its bundle, which it cannot while an earlier bundle is undecided. Here two owners each held one, and each coordinator's earlier bundle waited behind the other's. Only the reservations' expiry ended that.

I first blamed the questions that a doubling puts to closing buckets, whose refusals made a node write letters. They did, but the table was not waiting for those.

**Fix.** An owner remembers a cancelled proposal until the coordinator's record has passed it, as it does a logged part, and refuses its copies.

**Cost.** One small object for each cancelled proposal, for about a heartbeat.

**Test.** In `BundleRacesStoriesTest.aLateCopyOfACancelledProposalHoldsNoWriteUp`, writes waited 2.1 and 2.4 s in two seeds of three without the fix, against a limit of 1 s.
