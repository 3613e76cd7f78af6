# A node that had been taken over kept its clients through a cut

**Found by** `python -m audit --cuts --seed 63`, in `split-and-store`. A Python writer waited 33.6 s, the whole cut, where the other writers waited 8 to 11 s.

Its node had lost its heirs, and the store's process that holds its own record. The heirs took it over after 2 s. It went on answering pings, held writes, and said `overloaded`, so the writer took it for a live and full owner.

**Cause.** A node whose record lies on a slow part of the store is excused its heartbeats while the rest answers, since nobody could freeze that record either. That is wrong if only this node has lost that part. It normally learns so from its peers or from the seal in its log, and here could reach neither. The store check does not run without heartbeats.

**Fix.** After 4 s without a heartbeat, the excuse holds only while no peer is out of reach. A plain limit on the excuse was not tried: it would take nodes out of service whenever a part of the store is slow for all.

**Cost.** If a part of the store stalls for over 4 s during a cut between nodes, the nodes whose records lie there turn writes away until one of the two ends.

**Test:** `CutStoriesTest.aNodeThatHasLostItsRecordItsLogAndItsPeersSendsClientsAway`.
