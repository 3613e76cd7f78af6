# A write that took over 7 s to upload was never accepted

Found by the test of whole writes, which had brought it: a Java write of 4 MB and 40 keys, at 2 Mbit/s. Each share was turned back 7 s after it had come, so they were never all there.

The 7 s now count from the write's latest new share on that owner. An owner does not see the shares that go to others, nor one that is half sent, so a share also gets the time that siblings of its size would take at 32 kB/s.
The largest thus waits long enough, and smaller ones are sent again. `WholeWriteStoriesTest.aWriteThatIsStillArrivingIsNotTurnedBack` tests the first rule. The second has no test in the project.

The cost is that a dead sender's large shares stay in memory for up to 5 minutes. When their budget is full they still go after 1 s, so a slow write can starve on such a node.

## What remains

A backlog of small writes still fails on such a link: of 300 writes of 20 kB and 40 keys, 267 were given up after 120 s, with 29 MB sent for 6. Release 0.2.0 takes them in 27 s.
The likely cause is that a lane sends its whole granted backlog before the next lane's, so one write's shares arrive more than 7 s apart, and so again on every resend.

`SlowLinkTest.writesOfSeveralKeysLandOverASlowLink` is expected to fail. It runs the Java client against a simulated node, with that backlog in 2 buckets, and nine writes in ten are given up. Its controls, with one key and with a fast link, pass.
With the real run's 16 buckets the simulation took all 300 in 25 s, for ten spreads of keys and send buffers from 64 KiB to 4 MiB, as no lane's turn then lasts 7 s. So the real run may have a second cause, which no test shows.
A lead is that the simulated link lets pings pass its buffer, and always shows the client progress.

Sending a connection's queue in the order of the writes, with asks first, had not finished that backlog after 55 s, and was taken back. Why was not traced. Counting the 7 s from the sender's last progress has not been tried.
