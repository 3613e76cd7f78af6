# One ID adds other rows in other buckets

Found by reading the manual against the brief. A write ID is sent again with other rows, and buckets that the first write did not touch take them. A true retry has the same keys, and is not affected.

**Half of this is fixed.** If any bucket notices the other rows, the [whole write](version-holds-part-of-a-write.md) is now refused, and nothing is written (`WholeWriteTest.aUsedIdThatOneBucketNoticesAddsRowsToNoOther`).

**The rest is open.** If the two writes have no bucket in common, or the same rows in those that they have, the second is a plain success. `IdAcrossBucketsTest.otherRowsUnderAUsedIdAreRefusedInEveryBucket` shows it, and is expected to fail.

## Cause

A bucket remembers only the IDs of its own shares. Two writes with no bucket in common meet nowhere.

## What can be shown

- **For Java clients up to 0.2.0 there is no fix.** Two writes under one ID, one to bucket 1 and one to bucket 2, are the same frames as one write to both, which must be taken.
- **For other senders, every write must pay.** Take two writes of one key each, under one ID, sent at once to two owners. At most one may be acknowledged, so one owner must first hear from the other, or from a third party that both ask.
  Neither knows that the other write exists, so that goes for all writes. The answer must outlast the death of whoever gave it, so it is a second durable step, on another node's log or as a put for each write.
  A write is then also delayed by the handoff of a bucket that it has no rows in.

That is a price, and no proof that it cannot be done.

## The design, which has not been built

Give each ID a *home* bucket, by the hash of its writer's name, and each write one more sibling there: a claim of no rows, with a digest of the write's keys. Rounds already commit siblings together, and let one refuse all.

What is missing is a log entry without rows, since offsets are what a bucket's IDs are stored and replayed by, and a claim's way through a doubling.

It was not built because of what rounds were measured to cost. A write of one key would take about 0.76 s in place of 0.19 s, as writes of several do. One node would hear of every write of a table, in JSON. We did not measure how many it can take, and expect far fewer than the brief's load needs.
An ID of the form `key:number` could have its own bucket as its home, and cost nothing. The IDs that the clients make do not have that form.
