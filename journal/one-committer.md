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
