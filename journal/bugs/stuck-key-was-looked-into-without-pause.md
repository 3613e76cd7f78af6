# A key that is stuck for everyone was looked into without a pause

**Found by** the simulation's `StuckKeyStoriesTest`, once other changes had shifted its draws. The owner read a stuck key 11 times in 5 s, where 10 are allowed. So did 23 of 200 seeds, some of them 12 times, so the test had passed by luck.

**Cause.** A node that finds a request slow reads that key ever more rarely, and asks two witnesses. If they cannot read it either, it learns nothing. It began again 0.2 s later, at the quickest pace, and each of those reads hangs and holds a connection.

**Fix.** After a look whose reads were never answered, the node waits for two heartbeats. All 200 seeds then pass, with the test unchanged.

**Cost.** A node that loses a part of the store just after such a look notices 0.6 s later.
