# The simulation's last check before 0.4.0

A model that had written none of the protocol ran new seeds, removed each safeguard, and reviewed the changes that were made for 70 machines.
Other work filled the machine, at a load of 100 to 180 on 32 cores. So it ran about a fifth of the 50,000 seeds that were planned.

## New seeds

| Build | With writes of several keys | Without | Failures |
|---|---|---|---|
| a7b715db | 2750, below -7,000,000 | 2500, from 7,000,000 | 7002207 missed the 10 s |
| ea03eb9c | 2250, below -7,100,000 | 2250, from 7,100,000 | None |

No write was lost, doubled, reordered or committed in part. Seed -9861 now draws other events and passes, so its old miss is still unexplained.

**Seed 7002207 was [fixed only later](../bugs/spare-without-the-store.md).** One node loses the store, but still answers calls. Just then the committer gives it a new table's bucket 13, which it never adopts.
Its heirs hand on its other buckets within 3 s, and bucket 13 only after 8.6 s. Until then the committer keeps asking that node, and reads no log.
By reading: any answer stops the clocks in `Stragglers` that lead to the heirs and to the log, even one that speaks for none of the buckets. Counting such an answer as silence is the fix to try. Keeping only the heirs' clock running was tried, and changed nothing.

## Removed safeguards

The list grew from 99 entries to 123, and an entry may now name a test. **119 removals were caught**, in several runs on three builds, with at most 250 seeds each. The default of 5,000 was not run.

| Not caught | Tried in vain |
|---|---|
| An undecided bundle holds cuts | 250 seeds, and a story of a split. Earlier, only a time limit caught it. |
| A coordinator is retired only with a verdict | 80 seeds, and a story |
| A drain waits until no outcome depends on its log | 80 seeds, and a story |
| A second heir speaks for a tail only up to its handover | 80 seeds |

One more has no entry: an owner splits no bucket that has a tail. Its story passes without that filter, and `BucketRecords.split` checks the same.

Checks had decayed, since nothing ran them:

- One patch no longer compiled. CI sees only that a pattern fits.
- Three stories passed without their safeguards: those of the fence, of a proposal after a doubling, and of a record that went back. Each now keeps other mechanisms out of the way, with its assertions unchanged.
  For example, a doubling first calls every owner, so the story's stalled link had held the doubling up too.
- The scenario `quick-stutter`, and 250 seeds for several other entries, missed their removals. Those entries now name tests.

## A cliff for repeats

3,000 repeats of free-form IDs kept the write behind them waiting for 62 s. The first 2,037 were answered at once, and the rest at three a second.
A repeat whose digest was in memory on arrival started no read. Memory then evicted the digests, and each repeat read its own when its turn came.
Now a waiting write keeps the digest, and the same seed takes 1.7 s. I first blamed the 5 s for which answers are kept, but waiting writes already extend that.
The known limit of 64 reads at once remains. No small story showed it.

## The changes for 70 machines

`LargeSuccessionStoriesTest` has 17 nodes. It shows the two mechanisms, and not the collapses, since its links never fill.

| Change | Finding |
|---|---|
| No haste in a large cluster | With a paused committer and calls up to 0.3 s late, owners passed over 0 to 20 nodes (12 seeds). With neither this nor the next change, 36 to 58 (8 seeds). |
| No logs while over four owners seem silent | It only delays versions. It also stops the reading of tails, and of logs when seven nodes really die. With six of 20 paused, that cost nothing in three seeds. It limits each moment and not the total: one node read 10 logs in 12 s. |
| Full owners move at the same times | By reading, it is safe. A full owner may wait 13 s to shed while writes are already 2 s late, which leaves nothing of the 15 s. No test. |
| Coordinators linger | By reading, it is safe: at most 1 s, and not while they catch up. No test. |
| A bucket's floor through an erasure | By reading, it is right, as it only raises a floor to the bucket's start. |

Haste is now decided by the sender alone, in `Delivery.presumesDead`, and lost nodes count towards the size. So in a large cluster a committer no longer reads a log on a sender's word. That has not run on separate machines.

`test_kafka_producer_faults` still finds every lost, doubled or reordered record, and now also a doubled report. It is weaker in one point: any of librdkafka's reports but the last may lack its offset.

## Known misses

| Miss | In the simulation |
|---|---|
| A head on a store process that takes 4 to 5 s | Over 10 s in 10 of 12 seeds |
| A takeover's records there | Both limits in 8 of 12 |
| One of five nodes fails each second, amid store errors | Over 15 s in 3 of 6, up to 21.3 s |
| Writes of several keys in a split, with pauses | 5 of 6 seeds fail. With one kill instead, at most 12.2 s in 8. |
| Six committers paused 2 s apart | None of 500, which does not rule out the earlier 5 in 1,000 |
| A doubling in a split; a wrong store clock with failures | At most 10.2 s and 3.9 s, in 12 seeds each |

The first four have tests that are expected to fail. Each stops at the first of 100 seeds that misses, and excuses only a time limit.

## Also

- Iceberg's `testRemoveUnusedSchemas` failed once under load. The node's simulated clock had fallen over 1 s behind, so it dated the second snapshot before the first. Pauses between commits reproduced it, and the suite now advances that clock.
- Splitting `Storage`, `Heads` and `TableDraft` left the fingerprints of 30 seeds unchanged.
- The seeds' writes claim `Basis.Claim.BEGUN`, which no client sends any more, and so skip the owner's check of revisions.
