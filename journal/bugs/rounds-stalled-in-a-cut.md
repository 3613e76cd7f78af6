# Writes of several keys stalled for as long as a cut lasted

**Found by** the test of the core. Two of four nodes were cut from the other two for 45 s, under 20 small writes a second of 8 keys. Over HTTP the longest waited 63 s, and from eight Python writers 46 s.

The story of the cut had passed 300 seeds. Its one client pipelines, stops when its window is full, and puts every write in the same six buckets. With many senders and keys at random, the simulation with three nodes cut apart acknowledged almost nothing for 100 s, in 24 runs of 24.

| Cause | Fix | Of 12 seeds, miss the 15 s without it |
|---|---|---|
| A route that has lost its way probes with its oldest share, and holds the rest for 6 s. A share with siblings is answered only after a round, which needs shares that other routes hold. So each probe expired before its answer, and the next was already as old. | By letter, such a share is no probe: the route sends all | 12 |
| The sequencer began a round as soon as any write was complete. That was one of the few which only it and one other owner shared. During that round the third reported, and got the next. Writes that needed all three never had one. | After a commit it waits for all owners of that round to report, for 100 ms, or 3.1 s by letter | 11 |
| An owner turned a share back after 7 s though it had just reported it, and then voted against the whole round. In a backlog some share always expires in that second. | It first leaves the share out of a report, and turns it back when that has been answered | 3 |
| The 7 s did not cover noticing the cut and then a round that was under way | Shares wait as much longer as the last round was given | 1 |

The first guess was the third, which matters least of the first three. Our first try at the story sent each refused share again by itself, to any node, as no HTTP client does.

**Not chosen.** Letting an owner vote for a part of a round would change what its votes mean. None of these four touches a vote, a term or a log.

**Result.** The reproduction, once, with the first three: 8.7 s over HTTP and 9.5 s from Python. The story holds in 60 seeds of 60.

**Cost.** Without faults, a round begins some 10 to 30 ms after the last in the simulation, and an idle owner sends one empty report after each.

**Test.** `RoundsInTimeStoriesTest.soAreWritesThatKeepComingFromManySenders`.
