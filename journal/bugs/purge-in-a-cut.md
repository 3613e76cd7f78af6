# A purge failed on a node for as long as that was cut from an owner

Found by reading the guarantees, and shown by a test that was marked as expected to fail: 503 for all of a cut of 45 s.

**Cause.** `Closer` asks each owner to stop taking the table's writes, and that call only ever went straight to the owner.

**Fix.** If the call fails and the owner is not fenced, it is made again by letter. A late or repeated letter is harmless: it names the incarnation, and the UUID of a table that is already dropped.
Other calls go by letter only once the owner is known to be out of reach. We did not copy that, since a purge is often the first call across a cut, and would still fail once.

**Cost.** A purge that meets an owner that is dead but not yet fenced waits up to 5 s more. It then succeeds if the owner has been fenced meanwhile.

**Test.** `DropStoriesTest.aPurgeSucceedsOnANodeThatIsCutFromTheOwners`, which now requires the first try to succeed.
