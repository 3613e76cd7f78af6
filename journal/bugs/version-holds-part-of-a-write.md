# A version held part of a write

Found by the check of the clients' record. With no fault, 14 of 15 versions held part of some write of 40 keys. A write that was refused or given up could also stay in part for good.

## Cause

A write was split into shares, and from then on nothing knew that they belonged together. Each owner gave its share an offset and a time by itself, and a tick fell between them. A sender that died never sent the rest.

A common stamp cannot mend that. Say share *a* has its offset in bucket 1, its sibling's sender has died, and another write follows *a* and is acknowledged. That one is due in a version in 10 s, and a version holds a prefix of each bucket.
So a logged share must be able to come to nothing.

## The fix

It is two-phase commit with the store as its judge, and has since been replaced by [bundles](../decisions/bundles.md). It holds under faults too. Senders only add a token and a count, so routes, retries, tickets and grants are as they were.

The choice that keeps it small is that an owner logs nothing else of the table from its vote until the outcome. A tentative part then has ordinary entries with ordinary offsets, and an heir only leaves some parts out.
Seals, epochs, the head and `Cuts` are unchanged. A table without such writes stores the same bytes, and its 3,000 first seeds pass.

| Option | Why not |
|---|---|
| Agree on a time in memory, then log as before | An owner that dies between the two leaves a part, and under load every kill would |
| Log shares without offsets, and place them later | Heirs would have to make up entries and offsets, and agree on them |
| The first node or the client coordinates | The Java client sends each share to its owner. A paused client must not hold a table |
| A coordinator for each write | A stream's writes depend on each other, and would go one for each round. One sequencer takes all in a batch |
| A record for each decision | It could never be deleted, and there would be three a second. A term's record is one until a round aborts |
| Keep a table with such writes on one node | One CSV file would pull a hot table onto one machine |

None of these was built.

## What it costs

These figures are from before [each round got a mark](lost-swap-of-a-round.md), which adds a trip to the store.

Four nodes shared five busy cores with other work, over a store of 50 to 200 ms. Six HTTP writers sent 40 keys at a time to a table of 32 buckets, and three sent one key, each waiting for its answer.

| Time to be acknowledged | Median | Longest |
|---|---|---|
| One key, with no writes of several | 0.19 s | 0.50 s |
| One key, among writes of several | 0.41 s | 0.48 s |
| 40 keys | 0.76 s | 3.2 s |
| 40 keys, through three kills and two pauses | 0.73 s | 4.5 s |

None of that run's 49 versions held part of a write, and each of its 1,157 writes was there once. The script that found the bug now sees 0 of 14.

- A write whose buckets have one owner costs no trip. Any other waits for the round under way, its own log put, and the swap. Its table's other writes wait on those owners meanwhile.
- Such writes are limited to about 32 MiB for each owner and round, and one node hears of all their shares.
- They wait for the handoff of the sequencer's bucket too. A node that fails in a round holds up the table's other writes for about 3 s.
- A rescue of such a table takes one or two more trips to the store. Each round is one more put, and each abort can leave one small record for ever.
- There is a new format of segment, used only where a part is tentative.

## What remains

- Java clients up to 0.2.0 send shares that nothing ties together. No node can tell whether more will come, so those stay as they were.
- For the seeds below 0 that missed a limit, see [backlogs of whole writes](backlogs-of-whole-writes.md). No seed has shown part of a write.

## Mistakes, and other bugs that the new seeds found

- Waiting shares first counted as part of the write buffer, filled it, and kept out the siblings that they waited for: 9 of 400 seeds, all with buffers under 40 kB. They now have a budget of their own, with room kept for the first of each stream.
  That budget has a floor of 64 kB, which only the simulation's nodes are small enough to meet. Without it, 4 of 1,000 seeds drained their backlog too slowly.
- An owner that found its sequencer frozen waited until "time 0", which on a clock that starts below zero never came.
- A share now waits between its ID's lookup and its logging. A second lookup could end after the ID had been added, and leave "never seen" behind, so a later repeat was logged again (1 of 200 seeds).
  `StoredWriteIdsTest.anIdThatIsAddedDuringItsLookupIsNotForgotten` fails without that fix.
- After a pause of minutes, a node forgot a table's role while one of its own flushes was still being delivered. That flush then waited in a queue of its own, no cut could be made, and the table stopped for good (3 seeds in 2,000). This was older than rounds.
  A role is now kept while it has a delivery. Two stories that were written for it did not hit the moment, so it has no test but the seeds.

## Tests

`WholeWriteStoriesTest` has every kind of mishap at an owner's put and at the sequencer's swap, drains, a doubling and cuts. `WholeWriteTest` has refusals. Seeds below 0 write several keys at a time, and every version is checked for each write's siblings.
`bin/remove-safeguards` takes out eight of its safeguards in turn, and the seeds catch each within 40.
