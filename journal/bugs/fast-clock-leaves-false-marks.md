# A fast clock left false marks

Found by the test of the core. An idle owner's clock was ten minutes fast for 3 s. Long after it was right again, versions lacked its writes and held up to 29 later ones.

**Cause.** The committer kept the owner's word that its buckets were complete until ten minutes later, and never asked again.

**Fix.** [Nodes run on the store's clock](../decisions/nodes-run-on-the-stores-clock.md). The committer also forgets a mark that lies in its future.

**Test.** `WrongClockStoriesTest.anIdleOwnersFastClockVouchesForNoLaterWrite`.
