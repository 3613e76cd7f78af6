# The cluster's clock went back and forth between a store's machines

**Found by** a review of changed tests. The case of a store whose stamps come from either of two machines at random had been given a fixed pattern, which never had eight alike in a row. With random stamps again, the clock moved by 5 s within an hour in 8 seeds of 8.

**Cause.** The keeper takes a reading every 250 ms while they contradict the clock, so eight alike soon come by luck.

**Fix.** If the store's time jumps twice within eight readings, its machines are taken to disagree, and the clock is set only after 64 that agree.

**Cost.** Such a store's real jump is followed after 16 s of readings, not 2 s. If the first eight readings of a second machine come in a row, nothing tells that from a jump, and the clock follows once.

**Test.** `TimekeeperTest.theTimeIsSteadyThoughEachStampComesFromEitherMachineAtRandom`.
