# One ID adds other rows in other buckets

Found by reading the manual against the design goals. A write ID is sent again with other rows, and buckets that the first write did not touch take them. A true retry has the same keys, and is not affected.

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

The goal is that a *retry* is never doubled, and that holds. What is broken is our own wider promise, that an ID adds rows once.

## The attempt, which was not kept

A first design made each write's claim one more sibling in a round. It was not built: a write of one key would have taken about 0.76 s, and one node would have heard of them all.

The second was built as a trial, in about 180 lines:

- An ID has a *home* bucket, by the hash of its writer's name. Each share carries the sum of the hashes of its write's distinct keys.
- Before an owner takes a new share, it sends a *claim* with that sum to the home, by the usual route. The first claim wins, and one with another sum gets `id_reused`. No round is needed, as a claim may outlive a write that fails.
- A claim is a log entry with no rows and the offset -1. Flushes and rescues pass over it, and it is stored as one more ID, with the sum for its digest. So it crosses handoffs and doublings.
- A write of the one key `k` under the ID `k:number` is at home, and needs no claim. The IDs that the clients make do not have that form.

With it, `IdAcrossBucketsTest` passed. We ran `small-events`, 125,000 writes a second on four nodes, with IDs of the clients' form, on a 32-vCPU AMD EPYC VM. Each cell has three runs, in turn with the other commit's.

| | Without claims | With claims |
|---|---|---|
| Calm, 12 s: ack p50 | 0.23, 0.28, 0.23 s | 0.50, 0.67, 0.95 s |
| ack p99 | 0.35, 0.98, 0.35 s | 1.16, 2.73, 2.78 s |
| cores of the four protocol threads | 1.10, 1.22, 1.09 | 2.27, 2.75, 2.82 |
| The hottest owner is killed, 20 s: writes a second | 125,100, 124,900, 125,300 | 109,200, 110,900, 121,500 |
| longest wait | 3.4, 3.2, 3.1 s | 11.9, 10.5, 6.2 s |
| ack p99 of the other nodes' buckets | 0.58, 0.44, 0.49 s | 5.55, 5.00, 2.94 s |

Every promise held in all twelve. But with claims the cluster fell behind after the kill, and one node's death delayed the writes of all buckets. The host took CPU from the calm runs of both commits. `fleet` was not run.

| Check of the trial | Result |
|---|---|
| Seeds -100 to 899 | No lost, doubled or reordered row. Seeds 169 and 713 missed the 15 s; in the first, a write met two doublings and silent nodes. We did not find the causes. |
| 685 tests of the simulation, most of its classes | 7 failed. None showed a wrong row: they assume that a write touches only its own owner, or count objects, and we did not trace them all. |
| 62 tests of the server | 3 failed. Two are of writes that are in the table in part, and must be finished. |

**Why it was not kept.** Those two look like a fault of the design. The rest of a write that an earlier client or release left in part has no claim, or another, and is just what claims refuse. So an unacknowledged write could no longer be completed.
Also missing were the sum from the Java client for writes of several keys, an exemption for earlier clients, and a bound on an heir's memory for claims. It changes what heirs replay, and there was no time to mend all that and prove it again.

So this does not show that there is no fix. The design probably works for IDs that are used after it, at twice the latency or more, and with more nodes for the same small writes.
