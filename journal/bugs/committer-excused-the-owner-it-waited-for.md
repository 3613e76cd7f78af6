# A committer excused the owner that it was waiting for

**Found by** seed 304493 at e8e0d285, where a row was not visible 10 s after its acknowledgement. The only fault was that one node's puts of manifests got no replies.

**Cause:** that node owned all of a table's buckets, but the head named another committer. A sole owner commits a flush itself if it continues the head. So it tried its first flush, which hung.
Its later flushes did not continue the head, and went to the named committer. That one answered that it had a reason to wait, which was the first flush.
The sender kept one excuse for the whole table, and so took this for the excuse of the first flush's committer, itself. It asked no other node until the excuse ran out at 8 s, instead of 4 s.

**Fix:** an excuse is kept for the node that gave it, and counts only for offers to which that node comes first. The seed's slowest row now takes 6.0 s.

The other way was to send all of a sole owner's later flushes where its oldest has gone. That changes who commits when nothing is wrong, while the excuse was simply about another node.

**Test:** `CommittersStoriesTest.aCommitterThatWaitsForASoleOwnersFlushDoesNotExcuseThatOwner`. It fails with one excuse for the table.
