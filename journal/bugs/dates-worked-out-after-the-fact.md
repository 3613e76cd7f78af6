# Versions held a write without an earlier one, as dates were worked out after the fact

**Found by** the test of the core, in two forms.

- The store's clock was five minutes fast while buckets got their owners, and was then set right. With one slow put of a file, 8 of 12 tables made a version that lacked an earlier write.
- One node's clocks were stopped until it had been taken over. It woke, and vouched for a bucket that had since taken a write elsewhere: 15 of 32 tables.

**Cause.** Two things say "this bucket has no row before T" without a flush. One is the date in the bucket's record. If that lay ahead, it was clamped to the present, which turned an old date into a claim about now. The other is an owner's last heartbeat, whose date was taken to be the time of day less its age. The time of day is put right by the first probe, but the age comes from the monotonic clock, which had been stopped.

| Option | Why not |
|---|---|
| Ignore a record's date while it lies ahead | It is false again just as the clock comes round to it. The story's second case is for that. |
| Store the clock's base, and convert it by today's offset | Rows may have been dated under a lower offset in between. |
| **Keep each date as it was read, with its era** | Chosen. An era is one setting of the cluster's clock, and ends at a step back. A date of another era says nothing. |

**Fix.** `ClockDate` is a reading with its era, and `ClusterClock.notBefore` is the one place that judges it: for bucket records, tails, heartbeats, and an heir's reading of the records. The clamp is gone.

Reading for the same mistake gave two more, which no test has shown. A committer kept owners' words across a step back if its table was idle until the clock had come round, and now forgets them. And a flush that was begun before a step and cut after it was checked only by its last date, though its first also vouches for its buckets.

**Cost.** About 30 bytes in a bucket's record. The records of 0.6.0 have no era, and neither do those from before a correction of the clock or a restart of all nodes. If such a bucket's new owner fails before it has spoken, the version waits for its takeover. After a correction, idle owners vouch again with their next heartbeat, within 0.4 s.

**A wrong first test.** Both stories passed without the fix. The slow owner had other buckets, and its honest word on those held the version up. They now use a node that has only the bucket in question.

**Tests:** `StaleDatesStoriesTest`. Seeds now also stop one node's clocks and step the store's back, and every version is held to the order of its writes, which needs no true clock.
