# HTTP writes of several keys got 503 during a doubling or a move

Found by the test of the core. With no fault, 25 and 47 of about 1,000 writes got `not_owner` over three doublings. Nothing was lost, and a retry worked.

**Cause.** A share for another node's bucket is held by a `Route`, which follows the bucket. One for this node's bucket went straight in, with no route behind it.
If the bucket stopped accepting while the share waited there, the refusal went to the sender. A share with siblings waits for a whole round.
The same could happen to any share that waited for room, for the lookup of its ID, or for a vote.

**Fix.** All those waits end in `OwnedBucket.handBack`, which gives the share back to a `Reroutable` sender. The router then puts it on the bucket's route.
A share that a peer forwarded is still refused, since that peer has the route. Tickets keep the order, as they do for any share that is sent again.

**Options.** Keeping a copy in the router would double the memory of every local share until its answer. A retry in `WriteApi` would leave out Flight, and strand the first try's siblings.

**Test.** `WaitingSharesStoriesTest`, for a doubling and for a move.
