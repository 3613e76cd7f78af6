# A write that took over 7 s to upload was never accepted

Found by the test of whole writes, which had brought it: a Java write of 4 MB and 40 keys, at 2 Mbit/s. Each share was turned back 7 s after it had come, so they were never all there.

The 7 s now count from the write's latest new share on that owner. An owner does not see the shares that go to others, nor one that is half sent, so a share also gets the time that siblings of its size would take at 32 kB/s.
The largest thus waits long enough, and smaller ones are sent again. `WholeWriteStoriesTest.aWriteThatIsStillArrivingIsNotTurnedBack` tests the first rule. The second has no test in the project.

The cost is that a dead sender's large shares stay in memory for up to 5 minutes. When their budget is full they still go after 1 s, so a slow write can starve on such a node.

## A backlog of small writes

Of 300 writes of 20 kB and 40 keys on such a link, 267 were given up after 120 s, with 29 MB sent for 6. Release 0.2.0 takes them in 27 s.
A lane sent its whole granted backlog before the next lane's, so one write's shares arrived more than 7 s apart, and so again on every resend.

Lanes now go in step. A lane keeps its grant, and does not send a part, while more than 64 kB would have to leave other lanes before that part's siblings. The oldest waiting write is first in all its lanes, so it can always go.
The real run with 16 buckets now takes 27 s, sends 6.6 MB and gives up nothing. So it needed no second fix, though we never traced why the simulation passed with 16.

| Option | Verdict |
|---|---|
| Sort a connection's queue by write | Tried earlier, and did not finish. A lane whose grant comes first has filled the socket before the others have theirs. |
| Count the 7 s from the sender's last progress | Not built. An owner does not know senders, and nothing would be acknowledged until the last lane's turn. |
| A window of unanswered bytes for each table | Not built. It would slow every burst, and every recovery from a handoff. |
| Rewind all siblings when one is turned back | Built, and taken out. After a stall of 9 s, a backlog of 48 s took 59 s with it and 66 s without, and both finished. |

A grant that is kept for over a second has lapsed at its owner, where its shares then wait in line like unasked ones. What that costs on a full node was not measured.

`SlowLinkTest` has 2 to 16 buckets, backlogs of up to 80 s and a stall, and requires little more than the wire's time.

## A dead sender's shares kept others out

Found by the second test of the core. Four Java clients were killed 28 MB into writes of 30 MB. Another client's small writes to another table then went at 1.3 a second, and 86% were given up.
Shares that follow another may use half of the budget, and the dead ones filled that half for 5 minutes without filling the whole, at which they would have gone.

Shares that have outstayed the plain 7 s, and those behind them, no longer count against that half. When the whole budget is full they go as before. `GatheringTest` shows both.
Sending them away as soon as the half is full would have starved a live slow sender beside any busy one. Dropping them with their connection would miss those that another node forwarded.
