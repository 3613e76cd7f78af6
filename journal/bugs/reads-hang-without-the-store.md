# Reads hung on a node that had long lost the store

Found by the check of the clients' record. For 30 s of a cut a load got 503 at once, and after that each hung for 30 s.

**Cause.** The store counted as lost only while the incarnation was serving, and that ends when its heartbeats give up.

**Fix.** An incarnation that has ended is out of service too, once its last heartbeat is 15 s old. A node that is only about to rejoin still serves.
Counting every ended incarnation was weighed and not tried: it would refuse reads during each ordinary rejoin.

**Cost.** A node that stays out for over 15 s refuses reads for the rest of its stay, even if it could reach the store.
One that loses the store while it is joining is not covered.

**Test.** `AbsenceStoriesTest.aNodeRefusesReadsAtOnceHoweverLongItHasLostTheStore`, which failed 31 s into the cut.
