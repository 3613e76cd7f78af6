# An import's commit can be made after its caller was refused elsewhere

**Found by** the test of the deleters, by reading. A node is paused within a commit. The caller repeats it on another node and is refused, and the first node wakes.

**What can follow.** The late swap checks again that the import is open, fits the table, and may append. So it is made only if that cause of the refusal has gone, and then adds every part once, as was asked.
A refusal for a file that is gone or written again is different: that check comes before the swap. The table then has the broken file, as if it had been broken just after the commit.

**Not fixed.** Each refusal would have to be written to the head, and a request that is still in the network would pass even then. The first call got no answer, which P4 says may take effect.
Those refusals tell the caller to abort, and an abort that succeeds is final: `CommitChecksTest.anAbortStopsACommitThatIsStillOnItsWay`.
