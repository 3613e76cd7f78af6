# One slow witness made a table count as stuck

**Found by** seed 2385 of the simulation, in CI. One node's puts of data files failed, and a row was invisible for over 10 s.

**Cause.** The node asked a witness to try a put, and that was slow by chance. So the fault seemed to be the table's, the node's failing puts were excused, and it did not give way. From then on it tried only by itself, and never asked again.

**Fix.** After each failed try it asks a witness again. If that succeeds and the node still fails, the excuse is withdrawn, also for the puts that are under way. The seed then passed on its own commit.

**Cost.** While a table is stuck, each of its nodes has a witness try up to four small puts a second.

**Test.** `RefusedPutsStoriesTest.anOwnerWhosePutsFailGivesWayThoughItsFirstWitnessWasSlow`.
