# A long tail is dealt out among other nodes

## The problem

[On 70 machines](../runs/a-steady-store-on-70-machines.md), rows took 11 to 12 s after the owner of a 45 MB/s bucket paused. One heir of two slow cores read and rewrote a tail of about 150 MB, and the table could not commit before that.

The scenario `hot-tail` has such a bucket in a cell of 16 nodes that lose up to 30% of their time, on a store with 50 MB/s for each connection. Its seed 0 left a tail of 134 MB:

| Step | Ends, seconds after the pause, with one heir | With the pieces dealt out |
|---|---|---|
| The log is sealed | 1.7 | 1.7 |
| The first piece is begun | 1.9 | 1.9 |
| The last is read | 4.6 | 2.7 |
| The last is encoded | 4.9 | 2.7 |
| The last is stored | 5.6 | 3.4 |
| The version is made | 5.8 | 3.8 |
| **The slowest row, from its acknowledgement** | **8.2** | **6.2** |

I had looked for serial steps, and found none worth cutting. The pieces of 16 MB were already read, encoded and put side by side. The heir simply needed 2.7 s to receive them, as a byte from the network costs more CPU than encoding it does.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Read a few pieces at a time, so that puts overlap reads | It could hide at most the last second, and only if the heir has CPU to spare |
| Count the tail as a debt, so that the heir takes fewer new writes | Every gateway of the table would wait for that heir, and the 15 s are missed too |
| Begin when the node is first suspected | It gains about 0.7 s, but each false suspicion would move 300 MB, on the machines that are slow already |
| Use the files that the dead owner had stored but not offered | Nothing on the store names them, so it needs a new format |
| **Have other nodes write the pieces** | Chosen |

## How it works

The heir keeps the first large piece and all small ones. It sends each other one, as the names of its parts, to a healthy node drawn at random. That node reads the head and the segments, stores the files and answers with the flush. The heir offers all flushes as before, so nothing that is stored or that decides a commit has changed. A node of the release before fails the call.

The heir writes a piece itself if the call fails, or takes twice as long as its own pieces did and three trips more. The first flush to be stored is used, and the other's files are orphans. With one trip more, two of a story's three seeds wrote a piece twice though nothing was wrong.

Pieces now shrink with a node's memory, as flushes do, so the seeds with tiny budgets can deal them out under every check.

## What it gained

| Seed of `hot-tail` | Slowest row, s | Longest wait, s |
|---|---|---|
| 0, with the same draws up to the takeover | 8.2, then 6.2 | 8.4, then 5.5 |
| 0 | 8.2, then 5.2 | 8.4, then 7.9 |
| 1 | 5.5, then 5.4 | 6.5, then 5.4 |
| 2 | 5.9, then 5.3 | 5.5, then 4.6 |
| 3 | 5.8, then 5.1 | 6.5, then 6.4 |

Other changes landed between the two sides of the last four rows, so their draws may differ. The gain is large only when the pause falls just before a commit, which is the case that breaks the limit. Seed 1's tail was 53 MB.

Three real nodes at 24 MB/s dealt a tail out after a pause, and every promise held. They shared their cores, so that run shows no gain. The simulation never reached the real machines' 11 s, whose takeovers took 4 s.

A helper need not be in the dead node's cell, so another cell can be lent 16 MB of work. `LongTailStoriesTest` has helpers that work and helpers that hang.
