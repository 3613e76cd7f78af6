# One committer, or each owner for itself

## The problem

Up to 64 owners flush one table on the same tick, and a head takes one swap per round trip. A committer that gathers
the flushes is the obvious answer, but it can be paused or cut off, and the 10 s have no exception for that.

## Options and numbers

Each owner flushes one bucket on a 2 s tick, 30 times, and offers its next flush when the last has been answered. The store
(50 to 200 ms) and the clock are simulated, with one seed. The wait runs from the offer to the answer.

| 64 owners | Lost swaps | Versions | Puts per flush | Wait p50 | p99 | Worst |
|---|---|---|---|---|---|---|
| One committer, lingering 250 ms | 0 | 30 | 0.05 | 0.33 s | 0.48 s | 0.51 s |
| Each for itself, backing off up to 0.3 s | 46,567 | 1,920 | 78 | 12.7 s | 97 s | 141 s |
| Each for itself, backing off exponentially to 6.4 s | 16,321 | 1,920 | 30 | 8.1 s | 142 s | 234 s |
| Each for itself, with a mailbox on the store | 1,305 | 57 | 4.2 | 1.1 s | 2.3 s | 2.9 s |

Eight owners are already too many for backoff: the worst waits were 15 s and 35 s, against 2.4 s with the mailbox. No backoff can help,
because a swap carries one flush, and flushes arrive faster than swaps can be won. The last three rows came from
throwaway edits (no committer to ask; the mailbox switched off) to the commit "Name the snapshot in every manifest entry".

### On real processes

`bin/firth bench workloads/trade-offs/many-owners.json --warm-up 10 --node-jvm-flag=-XX:TieredStopAtLevel=1`: one table on 16 nodes, at 134 writes/s for 30 s, on a 50-200 ms store. The three ran in turn, three times.
They shared four cores of a busy machine, and in every run the nodes waited longer for a core than they ran. The commits named have the same edits, on a slightly later tree.

| 16 owners | One committer | Each for itself, with the mailbox (`25f01a1`) | With backoff alone (`9eed641`) |
|---|---|---|---|
| Lost swaps | 0, 0, 0 | 400, 317, 345 | 444, 384, 409 |
| Puts/s | 179, 180, 180 | 257, 234, 249 | 206, 187, 198 |
| Gets/s | 366, 379, 363 | 604, 563, 587 | 1,506, 1,379, 1,270 |
| Node cores | 1.4, 1.5, 1.5 | 2.0, 1.9, 2.1 | 2.5, 2.6, 2.6 |
| Acknowledgement, p99 | 0.40, 0.38, 0.37 s | 0.38, 5.9, 1.8 s | 24, 27, 21 s |
| To visible, p50 | 1.6, 1.5, 1.5 s | 2.9, 2.9, 2.9 s | 8.8, 6.8, 7.2 s |
| To visible, p99 | 2.5, 2.3, 2.2 s | 4.5, 6.0, 5.1 s | 18, 23, 16 s |
| The slowest, warm-up included | 5.4, 3.5, 4.7 s | 6.0, **10.9**, 8.2 s | **24, 27, 23 s** |

Backoff broke the 10 s and the 15 s in every run, though it lost and doubled nothing. Acknowledgements suffer because a node refuses writes to a table whose commits are late. The mailbox broke the 10 s once, during the cold start.

## What we chose

A committer, then a deputy, then the mailbox. An owner that loses a swap leaves a copy of its flush on the store and picks up
the others', so whoever wins commits for all. It is safe for the same reason as everything else here: a flush is taken only if it
continues the head's offsets. Its price is reads that grow with the square of the owners, which is why it is only the last resort.

A fixed timeout on the call to the committer does not work. Pacing, lingering and the hold-back for outside writers can make a healthy
commit take four seconds, while a paused committer must be given up on in about one. So the committer answers
every call within 0.7 s, if only with "still at work", and the owner asks again.

## What went wrong

- The first version passed every single-node test while no offer could be parsed by its receiver: Jackson does not find the subtypes of a
  sealed interface by itself. Every owner quietly fell back to the mailbox, and all rows still arrived. A test that
  expected no conflicts found 961. Passing over a node is now logged and counted.
- Two seeds of the whole-cluster simulation broke the first mailbox. It slept before each retry, and it gave up on a committer
  that was slow only because others were contending with it. Flushes now retry at once and exchange mail meanwhile. With all links cut
  that costs more (9.4 puts per flush against 5.3) at about the same worst wait (5.7 s against 5.5 s, of which 2.4 s go on finding the committer and deputy silent).
- The hold-back failed its first run with PyIceberg. A node had looked for the committer before any bucket had an owner, took
  itself for it, and held back nobody. Looking for a committer now gives bucket 0 an owner if it has none.

The deputy and the mailbox have since been replaced; see [the head names the committer](committer-in-the-head.md).
