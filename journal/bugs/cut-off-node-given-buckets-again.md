# A node that was cut from its peers was given buckets again

**Found by** the check of the clients' record. A node was cut from its peers but not from the store, and a table was doubled. Writes waited 15.4 to 17.8 s.

**Cause.** The node was replaced, and rejoined within a second, still cut off. It counted as well, so it got some of the new buckets, whose writes waited for a second takeover.
A node did ask its peers before it came back. But it took their silence to mean that the cluster had failed and needed it.

**Fix.** It now asks the store as well. If no witness answers and one's record moves on, the fault is its own, and it stays out. Half of all simulated seeds had missed the 15 s, by up to 5 s. None of 600 does now. Most wait about 10 s, but the worst takes 15.0 s.

We also thought of having whoever assigns a bucket probe its choice first. The cut node would then have chosen only itself.

**Cost.** A node whose peers are all paused comes back about a second later. One that can call its peers, while they cannot call it, still comes back and is replaced again.

**Test.** `TimeLimitStoriesTest.writesWaitOnlyOnceForANodeThatIsCutFromItsPeers`.
