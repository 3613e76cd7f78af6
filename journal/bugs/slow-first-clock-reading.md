# A slow first reading of the store's clock vouched for a wrong machine

**Found by** the seeds, twice: after a storm in which every node restarted while the store was down, a version claimed a time up to 946 ms ahead of the true one.

**Cause.** A node reads the store's clock by a put. One that is retried through an outage spans seconds, and so allows many times. It was taken again only if it ruled the machine's own time out.
A machine that was a second or two ahead was thus believed, and with no cluster left to ask, its time became the cluster's.

**Fix.** A slow reading is always taken again, up to eight times. That removes a condition.

**Test.** `TimekeeperTest.aSlowFirstReadingDoesNotVouchForAMachineThatIsAhead`, which fails without it.

**Cost.** On a store whose puts all take over 400 ms, a node starts several seconds later.
