# A node rejoined while its log's puts still failed

**Found by** the simulation, in seed -611 at 75e05f0b. A node gave way for its log at 13.0 s, rejoined by 17 s, got buckets from a doubling, and gave way again at 22.6 s. A write waited for both handoffs, and missed the 15 s.

**Cause.** A node stayed out while it stuttered or could not read, but nothing asked whether it could write its log.

**Fix.** The old incarnation's puts of segments go on being tried, for up to 30 s. The node stays out while one is, unless no other node is well. That takes no new request.

**Test.** `ComebackStoriesTest.aNodeStaysOutWhileItsLogCannotBeWritten`.

**Cost.** The cluster has one node fewer for that long. If the fault outlasts those puts, the node rejoins and may give way again, but by then no write is waiting from the first handoff.
A node that gave way for another kind of put still comes back without such a test.
