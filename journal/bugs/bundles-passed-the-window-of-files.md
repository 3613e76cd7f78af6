# Writes of several keys passed the window of files

**Found by** the test of the core, on 0.4.0, with no fault. Sixteen tables each got one write of many keys and 4,000 partitions. Up to 15 were acknowledged together, and stayed invisible for 22 s.

**Cause.** A part's files were checked against the node's debt when it was logged, but joined the debt only when its bundle committed, a put later. Every bundle that came meanwhile found the same room. So did plain writes that were logged behind an undecided bundle.

**Fix.** Every entry owes its files from when it is logged. An abort, or the closing of its table, writes them off.

**The same mistake elsewhere.** A part that was refused or aborted left its partitions marked as paid for, so its next try was charged nothing. The table now forgets them.
Bytes have no such gap between logging and the outcome. They do have one message's time between a proposal and its rows, in which each coordinator of a table has at most one bundle.

**Cost.** Such writes wait for their acknowledgement instead, and their first bundle may abort.

**Test.** `FullOwnersStoriesTest.writesOfSeveralKeysAndManyPartitionsAreVisibleInTime`, which was expected to fail before, and is otherwise unchanged.
