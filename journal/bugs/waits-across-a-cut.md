# Writes of several keys took over 15 s when no node could reach another

**Found by** the check of clients' records, in one run of three. Five nodes were cut from each other for 35 s, on a store of 180 to 200 ms, and a Python writer waited 20.1 s.

The simulation gave 8 s for the same faults, so we logged each letter and call on real nodes. A bundle took a steady 6 s there too. The bad runs had three more waits, of which the simulation's clients, who never ask for room, lack the first.

| Wait | Cause | Fix |
|---|---|---|
| 2 to 9 s for each grant | A sender asks for room once an answer is a second overdue, which by letter is always. Each ask went by letter too, and the grant had expired when its shares arrived. | The node that got the ask grants it, if the owner answers letters and its last answer said that it had room. A bundle's own asks still go to the owner, since a part that has its turn is not queued. |
| About 6 s after one abort | Two owners suspected the coordinator for a moment, and dropped their reservations. The coordinator took any "no" to mean too many files, and went on with bundles of 1, 4 and 16 writes. | A vote says whether the part was lost or too large |
| 0.1 s on each of a write's eight legs | A node listed no letters while it was reading some | It lists meanwhile, and delivers in order |

| Longest wait of each run, in seconds | |
|---|---|
| Before | 8.0, 12.8, 13.1, 13.2, 17.2, 18.2 |
| With the first two fixes | 7.2, 10.5, 12.8 |

Up to three runs shared eight cores. In the simulation, the third fix took the median of the longest waits from 8.0 to 6.7 s.

The run of 12.8 s had writes of one bucket unanswered as the cut began. The next write of several had to wait for those, so it took two rounds. That is the longest way that is left with one fault.

**Cost:** twice as many lists while a cut lasts. Across a cut, a sender may send one grant's worth to an owner that has just filled, where it waits.

**Tests:** `CutStoriesTest.aSenderWaitsForNoLetterToBeGrantedRoomThatTheOwnerHas` and `BundlesInTimeStoriesTest.aBacklogGoesInOneBundleAfterAReservationWasLost`. Without their fixes, the grant took 0.6 s, and 30 writes took up to 30 bundles. The third fix has no test of its own.
