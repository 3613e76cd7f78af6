# Followers stopped while nodes were cut from each other

**Found by** the recorded load, on 0.4.0. Two nodes were cut from the other two for 40 s. Writes and versions went on, but a follower got rows 29 s late, and `latest` gave 503 on every node.

**Cause.** Writes and commits go round a cut as letters on the store. A reader's calls to an owner did not. A read of a table hears from every bucket, so one quiet bucket beyond the cut held back all rows, even committed ones.

**Fix.** The questions for a bucket's next row and for its end go by letter while the owner is out of reach. A letter now also carries a refusal back. Without that, a read beyond the end could only have timed out.

| Option for the rows themselves | Verdict |
|---|---|
| Send them by letter too | That takes about as long as their commit. And a letter that is written late could outlast an erasure's search for letters. |
| Read them from files once they are committed | Taken |

**Cost.** Across a cut, a follower gets rows when queries do, or up to a few seconds later. Each waiting read of a quiet bucket keeps letters going.

**Tests.** `FollowStoriesTest.aNodeThatIsCutFromTheOwnerTellsTheLatestOffset`, which was expected to fail before, and `itAlsoTellsThatABucketIsQuietAndGivesItsNextRows`. The manual says that followers get rows before queries do, so `itGivesThemBeforeQueriesSeeThem` is expected to fail.
