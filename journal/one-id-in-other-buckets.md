# One ID adds other rows in other buckets

Found by reading the manual against the brief. A write ID is sent again with other rows. Buckets that the first write did not touch take them, and if there is no bucket in common, the answer is a plain success. **This is open.**

`IdAcrossBucketsTest.otherRowsUnderAUsedIdAreRefusedInEveryBucket` shows it, and is expected to fail. A true retry has the same keys, and is not affected.

## Cause

A bucket remembers only the IDs of its own shares. Two writes with no bucket in common meet nowhere, so no check by their owners can tell them apart.

## The design

They must be made to meet. Give each ID a *home* bucket, by its hash, or by that of its writer's name so that the filters by highest number keep working. Before any share is taken, the home logs a claim of no rows: the ID and a digest of the write's keys.
A second claim with another digest is refused as `id_reused`, with nothing written. The digest must be of the keys and not of the buckets, to outlast a doubling.

This is the same entry as the decision of [a whole write](version-holds-part-of-a-write.md), and the two should be built together. Nothing of it has been built or measured.

## What it would cost

Every write needs it, also one of a single key, since the first write cannot know that a second will come. So each would wait for two logs in turn, and for the handoffs of two buckets. It could be in parallel only once a logged share can come to nothing.
IDs from before the change have no claim, and would stay as they are.
