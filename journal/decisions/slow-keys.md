# Getting round a slow key

**Problem.** When one store process of eight answers in 2 s, 41 MB/s falls to 11, with a median acknowledgement of 20 s. The scenario `slow-keys` shows the same: an eighth of all keys get 1.4 to 2.4 s more, for a minute.

Nothing in the store's client can help, since a hedge goes to the same key. The writer must choose another.

## What each remedy would give

We changed the simulated fault to act as if a put had a second key, and left the protocol alone. So these figures have none of the remedies' own costs. Each is one seed.

| Remedy | MB/s | Median ack | p99 | Longest | Slowest row |
|---|---|---|---|---|---|
| None | 8 | 15.3 s | 60 s | 68 s | 10.4 s |
| Second keys, new names and the window together | 39 | 0.48 s | 19 s | 36 s | 7.6 s |
| *The rows below all keep the nodes' own records off the slow keys* | | | | | |
| Only that | 10 | 16.2 s | 50 s | 56 s | 12.1 s |
| The window closes by the open segment's wait, and not by the oldest put's age | 40 | 2.16 s | 4.6 s | 6.3 s | 10.0 s |
| A slot's put is hedged after 450 ms to a second key, which is slow too one time in eight | 40 | 0.78 s | 3.5 s | 7.4 s | 12.6 s |
| The same, with the second key always on another process | 41 | 0.42 s | 2.1 s | 4.3 s | 9.3 s |
| The same, with both keys put at once | 41 | 0.20 s | 7.1 s | 10.8 s | 10.1 s |
| Second keys apart after 450 ms, files hedged under new names, and the window | 41 | 0.40 s | 0.70 s | 2.6 s | 7.1 s |

The second row is the last one without the rule for records, and with 64 segments in flight. Beside the window, that number gained nothing.

## What we first concluded

1. **The window** restores the throughput by itself. It is one line in `LogWriter.delayMs`, and we did not try it against a full link, which is what that delay guards against.
2. **A node whose own record is on a slow key** took no writes for the whole minute, and kept its buckets. That was a surprise, and is the whole of the p99 above. It should give way once its heartbeats are late while witnesses' are not. A new incarnation has a new key.
3. **Files under new names.** Data files, manifests and packs are named by nonces, so a hedge can take a new name, and the loser is garbage as any failed put's is. This is what brings rows under 10 s.
4. **Two keys for each slot,** for the median.

## Two keys for each slot: not built

A slot has the keys `<slot>` and `<slot>.b`. The writer puts the first, and the same bytes under the second once that is overdue.

- A slot is durable when either key has the segment. The writer stops at the first seal that it meets, under either key.
- A slot is the log's end only when **both** keys hold a seal. A sealer puts both. If either has a segment, the slot is data, and the sealer goes on to the next.
- So a seal beside a segment means nothing to readers, and the writer's late win of one key is always counted. No acknowledged segment lies beyond a slot with two seals, since the writer could have made neither key durable.
- A slot is proved empty, for a committer that reads a live log, only by reading both keys.
- Trimming deletes both keys, and the rule that the lowest seal is never deleted covers both.

The price is that a seal waits for the slower of two keys, so a dead store process blocks twice as many takeovers. On the stand-in, the suffix can be chosen so that the keys lie on different processes. On S3, keys that differ only at their end share a partition, so the second needs another prefix.
Heads and marks have one key by nature. A table whose head is on the slow process commits slowly whatever is done.

## What we built instead

**Fillers.** A writer knows its future keys. Once two puts have been slow beside quick ones, it reads the next 96 slots, and puts an empty segment in each that takes over 0.7 s.
Those have landed when the log gets there, and writes skip them. A slot still has one key, so seals, silent logs and trimming are as they were. Only the copy of a lost segment's trailer is now sought beyond any fillers.
It costs one read for each slot while the trouble lasts, and does not help if only puts are slow.

**A slow record.** After a heartbeat of over 0.7 s, the node reads its own key and a few others. If only its own is slow, and 24 more reads agree, it rejoins. Five reads were too few: with a quarter of all requests lost, a healthy node left in one seed of 1,000. We first meant to ask witnesses, but they count as unwell while any of their puts is overdue.

**New names** for the hedges of data files. They have a budget of their own, since futile hedges to slow keys use up the common one. With only those 16, a story failed in 6 seeds of 60, so they fall back on the common budget.

The scenario `slow-keys`, in which the slowness begins under load. Each row adds to the one above, and all took 40 or 41 MB/s.

| Step | No record on a slow key, seed 1: median ack, longest, slowest row | A record on one, seeds 0 and 2: longest ack; slowest row |
|---|---|---|
| Fillers, with six probes for each segment; rejoining after two slow heartbeats | 0.21 s, 9.8 s, 10.9 s | 24 and 27 s; 17 and 15 s |
| New names | 0.20 s, 8.6 s, 9.6 s | 25 and 19 s; 17 and 16 s |
| All 96 probes as soon as puts are overdue; rejoining after one slow heartbeat | 0.20 s, 4.3 s, 9.9 s | 19 and 20 s; 17 and 17 s |
| The window ignores overtaken segments. **Taken out again.** | 0.20 s, 5.6 s, 9.5 s | 24 and 21 s; 18 and 20 s |

Real nodes, with one process of eight answering in 1.5 to 2.5 s, on a machine with a load average of about 100: three runs took 41 to 43 MB/s, with median acknowledgements of 0.28, 0.31 and 0.32 s.
**Each still broke the 10 s in a few of its 41 tables,** and at least one the 15 s.

Those runs showed what the scenario lacks: the stand-in keeps all of a table's manifests on one process. Such a table was taken for unwritable at every commit, as its trial puts timed out. A trial that lands late now prevents that for 30 s.

## What is left

- A table whose head or manifests are on the slow process needs 2 to 5 s for each commit, and its readers wait too. Its committers also replace each other to no purpose. Commits [now get round slow manifests](slow-metadata-folder.md).
- Each step of a takeover waits for the slowest of many keys. So a node whose record turns slow under load still costs about 20 s, where it cost the whole of the trouble.
