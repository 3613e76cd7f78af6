# Bundles in the place of rounds

The misses below were taken up in [cheaper bundles](cheaper-bundles.md) and [keeping the 15 s](bundles-in-trouble.md), which also correct two of its guesses.

## The problem

A gateway sends the rows of many robots in one write, so the write has a share in many buckets, on many nodes. In 0.3.0 the client split it, each owner gathered its share,
and one sequencer for the table ran one two-phase commit at a time: a segment, a swap of a record, a mark. From its vote to the outcome an owner logged nothing else of that table.

So a table had one round in flight, and everything waited for the slowest of its owners. A burst from gateways did not slow the table down but collapsed it: writes waited 82 to 90 s.
The shares of one write also travelled apart. That needed tokens, timers for siblings that never came, a special window in the Java client, and a way to join shares that a doubling had parted.

## What was built

The client sends a write whole, to one bucket's owner. That coordinator splits it and packs waiting writes into a bundle. The steps are in [architecture.md](../../docs/architecture.md#a-write-of-many-keys).
The choices were these. Only the whole was measured, not each against its alternative.

| Question | Options | Chosen, and why |
|---|---|---|
| What decides a bundle | A put for each, as for rounds; or the logs themselves | The logs. A bundle counts if every owner has logged its part, so a write waits for one segment and not for three puts in a row. |
| When owners judge a write | After logging, aborting the bundle if one refuses; or before | Before, in a proposal without rows. One repeat or reused ID would otherwise abort all writes that share its bundle, and a client that resends its spool sends little else. It costs one exchange of about a millisecond. |
| Order of a stream | A chain for each stream; or for each coordinator and table | The second. It is one number in the note, and with proposals an abort means that a node has failed, which holds up most of the table anyway. |
| Where an abort is recorded | In the coordinator's log; or in its heartbeat | The heartbeat. Freezing a record already fences it, and an owner reads one small object instead of another node's log. |
| Offsets | Given at the commit; or when logging | When logging, as if all before commit. Plain writes and their flushes stay as they were. An abort is a note that lowers the offsets behind it. |
| A part that comes after its tick was cut | Abort it; or hold the cut | Hold it. An owner knows of the part from the proposal, so it waits for one message, and nothing is aborted without a failure. |
| Keeping a write in one version | Times alone; counts of parts; or ties | Times, checked by random ties that add up to zero. A sum needs no list of bundles in a flush, and survives a flush being written again or by another node. |

## Result

On real nodes, with other work on the machine, one run of the burst that had collapsed 0.3.0:

| | 0.3.0 | Bundles |
|---|---|---|
| Longest wait of a gateway | 82 to 90 s | 0.87 s |
| Median and 99th percentile | | 0.25 s and 0.55 s |

All that was offered was taken, with 0.85 cores of protocol work and 98 puts a second.

The other workloads of gateways, once each, are in [performance.md](../runs/figures-before-0.4.md#gateways). With rounds, `steady` had a median of 0.95 s and `bytes` took 117 of its 250 MB/s.
`pause` fell from 88 s to 5.9 s, which misses the goal of 5 s.

**At full size it misses.** One run of `fleet-gateways` on 32 cores, with nothing else on them, took 1,338 MB/s and broke the 15 s in 13 tables. The nodes waited for 11 cores while they used 14.9,
so the machine was full. Protocol threads took 4.0 cores, against about 2.9 in `fleet`, and garbage collection 1.0. The likely cause is that a bundle's rows are copied on the heap and on the loop, but that was not profiled.

## What went wrong on the way

The simulation found these, mostly as writes that were not acknowledged in 15 s. None lost a row.

- **Copies piled up.** A client that loses its connection sends its whole window again, and each copy was proposed. Copies with one ticket now join the first.
- **Rivals starved each other.** Writes behind one that could not be judged reserved their IDs in vain, each time. They are now only looked up.
- **A grant was counted at more than it redeemed,** so a full owner stayed full.
- **Every bucket read digests** for a repeat. See [the homes of IDs](homes-of-write-ids.md).
- **The checker itself** committed a bundle's predecessors too early, and reported false violations.

### Through the store, everything is dearer

I took the proposal for free. When nodes are cut from each other, each exchange goes by letter and takes 0.8 to 1.6 s, and the stories that rounds had passed all failed.
The table counts runs that broke the 15 s, with all three nodes cut apart and a store of 180 to 200 ms. Each row adds to those above it.

| Change | One impatient stream | 20 independent writes a second |
|---|---|---|
| None | Failed | 7 of 7 |
| The coordinator keeps answers that came late, for the retry | 21 of 21 | 12 of 12 |
| By letter, owners wait for their lookups, and make them in every bucket | 0 of 21 | 12 of 12 |
| A forwarding node goes on once a probe that had expired is answered (dropped again) | | 11 of 12 |
| Instead it goes on at a receipt; and owners keep a part's offsets until they are asked | | 1 of 12 |
| A retry that is already waiting gets the late answer too | | 10 of 61 |
| The offsets count as told only when the reply really has them | 0 of 21 | 2 of 61 |

Looking in every bucket without also waiting for the lookups changed nothing. A stream of 5 MB/s still waited 15.9 s, as one bundle of 4 MiB went out a second. By letter a bundle may now have 16 MiB.

What is left: undecided parts count as debts, so after some seconds the owners say that they are full, and asking for room takes two more exchanges. Sending the offsets with the vote would save one. That was not tried.

### Doublings

Of the 4,550 seeds that had all passed with rounds, five missed a time limit. In one, an owner kept a reservation for a coordinator that was frozen, and so held a version up for 6 s. Reservations of a node that has gone are now dropped.

The other four had two doublings and a failure in a row. A simulated stream writes several keys of one bucket, so after a doubling it needs a bundle, and a cold repeat ahead of it cost another 0.9 s.
That was enough to miss the short calm between two handoffs. A stream now passes a repeat as soon as its home knows the ID, without waiting for the digest. That left two. Passing it also while its other buckets are being asked left one, and three of the first 1,000 seeds with several keys a write.
**That is worse than before:** with rounds it was none, and one of 1,500. In the two that were traced, the client spends seconds on being told `stale_table` and looking the table up. A coordinator could split such a write instead of refusing it, if the clients learnt the new N from its answer. That was not built.

### What readers and real clients found

- A committer that reads a silent owner's log looked an open part up in the coordinator's record. In between, the owner could log the abort and the coordinator forget it, and the part then looked committed.
  The record now counts only if the log has not grown since it was read. No seed had found this.
- Heirs forgot the tentative parts of a long log, retired its writer, and could then abort an acknowledged bundle. See [the review](../runs/review-of-bundles.md).
- Under an ID of 0.3.0, a mere comparison could add rows, and a true repeat could be refused.
- An owner asked twice whether a line was eligible, and the real clock moved in between. The simulation's clock stands still within a task, so it could not have found that.
- A kept late answer could name a former owner, and was passed on as a duplicate's. Seeds found that too.

## Not built

Every coordinator of a table calls every owner, so calls grow with the square of a table's owners. Bundles are made less often as owners grow, but this was not run beyond a few nodes.
Rounds in the logs of 0.3.0 are still resolved when those are replayed, by their times alone.
