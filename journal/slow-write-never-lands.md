# A write that took over 7 s to upload was never accepted

Found by the test of whole writes, which had brought it: a Java write of 4 MB and 40 keys, at 2 Mbit/s. Each share was turned back 7 s after it had come, so they were never all there.

The 7 s now count from the write's latest new share on that owner. An owner does not see the shares that go to others, nor one that is half sent, so a share also gets the time that siblings of its size would take at 32 kB/s.
The largest thus waits long enough, and smaller ones are sent again. `WholeWriteStoriesTest.aWriteThatIsStillArrivingIsNotTurnedBack` tests the first rule. The second has no test in the project.

The cost is that a dead sender's large shares stay in memory for up to 5 minutes. When their budget is full they still go after 1 s, so a slow write can starve on such a node.
Many small writes that queue on a slow link, for buckets of different owners, can still be turned back and sent again. That has not been tried.
