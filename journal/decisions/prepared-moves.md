# A planned move waits only for its last bundles and one swap

## The problem

A write of many keys needs all its table's owners, so one moving bucket stops every gateway of the table. In [0.6.0](../runs/where-the-time-went-in-0.6.md) that took 1 s, or 2.5 s under load. The aim was 0.4 s, on a store of 50 to 200 ms.

We logged five moments of each move. The *stop* is the time from the old owner's last accepted proposal to the new owner's first. Moves of one table that overlap count as one stop. Four trips followed one another: the last bundles' puts, a put of the write IDs beside a wait for the whole log, the swap, and the adoption. That was the slowest of a read of the head, a raise of the mark, and one or two reads of IDs.

## What each change gained by itself

These are means in ms from the simulated `moves`: a cell of 13 nodes, in which one or four buckets move every 3 s. Each row adds to the one above. The middle three rows had one seed, and the others three. Bundles did not yet go on a [common beat](bundles-on-a-common-beat.md).

| Change | Until the swap begins | From the swap to accepting | Then to a proposal | Stop | Gateways' p99 |
|---|---|---|---|---|---|
| None | 441 | 200 | 19 | 823 | 1,270 |
| 1. The IDs are stored, and the log awaited, beside the last bundles | 244 | 199 | 17 | 656 | 1,060 |
| 2. News ends a coordinator's wait, whatever it has read or been refused | 245 | 211 | 10 | 625 | 1,070 |
| 3. The next owner reads the IDs during the move | 245 | 169 | 10 | 610 | 1,040 |
| 4. It accepts at once, and only its answers wait for the head and the mark | 246 | 9 | 16 | 450 | 870 |

The gains of 2 and 3 are within one seed's noise. But 4 needs 3. A fifth change lets a coordinator propose on the news, without waiting for a beat. On full machines the time from accepting to a proposal was 122 ms without it and 45 with it, in two seeds that were also overloaded by merges.

## Before and after

In the simulation, with the common beat in both builds, and three seeds of about 13 stops each:

| | Stop: mean, p90, longest | Longest pause in acknowledgements, mean | Gateways' p99 in each seed |
|---|---|---|---|
| `moves`, before | 0.81, 0.90, 1.20 s | 0.58 s | 1.02, 1.06, 1.09 s |
| After | **0.40**, 0.45, 0.48 s | 0.36 s | 0.56, 0.58, 0.61 s |
| `busy-moves`, before | 0.90, 1.02, 1.23 s | 0.64 s | 1.20, 1.22, 1.32 s |
| After | **0.49**, 0.61, 0.73 s | 0.42 s | 0.85, 0.92, 0.93 s |

Medians hardly changed, nor did robots' p99.

On real processes, nodes were drained and restarted, so that the planner moved buckets back. Each move had 2 to 14 buckets. Four nodes, the store and the clients shared three cores of a busy machine, with the quick compiler only and without the store's slow puts. The builds took turns. Every row was checked, and every promise held. Bench would not count the loaded runs, two calm ones of the new build or one of the old, as their nodes waited for cores.

| Each run's | Mean stop, s | Longest stop, s | Gateways' p99, s |
|---|---|---|---|
| 47 writes a second, four stops, before | 0.82, 0.92, 0.95 | 1.00, 1.11, 1.17 | 1.10, 1.12, 1.25 |
| After | 0.52, 0.48, 0.52 | 0.60, 0.60, 0.64 | 0.68, 0.68, 0.81 |
| 946 writes a second, two stops, before | 1.14, 1.07 | 1.32, 1.14 | 1.75, 1.72 |
| After | 0.53, 0.57 | 0.55, 0.68 | 0.98, 1.06 |

**So the aim is met only on average in the calm simulation. Real moves miss it by 0.1 to 0.3 s.** The loaded runs had no standing backlog. Under one, the last bundles wait in the logs' queues and the stop grows with those: in an overloaded cell, on an early build, they took 2 s of a stop of 2.7 s, and 2.2 s of 3.2 s before. Those runs ran out of memory before their end.

## Why it is safe

- **IDs stored ahead.** Once its promised parts are logged, a stopped bucket knows the IDs that it will have if they commit. It stores those, and compares them with what is then confirmed. If they differ, it stores them again. The swap still comes after every outcome, so the record is what it always was.
- **Reading ahead** only fills a cache of pages. The adoption opens what the record names.
- **The mark** must be raised before anyone is answered, and not before rows are logged. So senders' answers, the answer to a bundle's commit, repeats, `written` and followers wait for it and for the head. The old owner reads the mark as it stops, and gives its word only if that was not ahead and its own swap won.
- **Revisions** rested on each new owner reading the head after the swap. Now the old owner says which revision it knew after its swap, and the new one must know as much. That left one race: a change reads the record, the bucket moves, and the old owner learns of the change too late. So an owner that is told of a change names the buckets that it has given up, and the changer follows those. A node also ignores changes of a table that it has yet to meet, so it repeats its first read of the head.
- **Below level 8** nothing is sent ahead and no word is given, since 0.6.0 does not follow a bucket. Changes 1, 2 and 5 work at any level.

`PreparedMoveStoriesTest` brings eleven kinds of mishap on eight steps. Seven new safeguards each have a story that fails without them.

## Costs

Two messages to each new owner, and one more read of the head for each table. An abort costs a second pack. For up to a trip after an adoption, the answers of the table's other buckets on that node wait too, and they wait for as long as the mark cannot be raised.

## Wrong guesses

- **That the next owner must be prepared before the old one stops.** Its reads fit beside the last bundles and the swap. A phase before the stop would also have put off relief, and spread out the stops of owners that the planner orders together.
- **That the mark is always read before the swap ends.** An idle bucket's swap can come first, and its adoption then took the long way. The news now waits for the read.
- **That a head past the record's start always shows damage.** A slow read may now return the new owner's own rows. The first story for this passed without its safeguard, as its hold ended before the commit.
- **That the new build collapsed on full machines.** It did so in four runs of four, and the old one in none. The first large merges began just as the scenario ended, and the old build collapsed too when it ran 25 s longer. The scenario now ends before them. Merges that tip over a cell at 85% are not mended here.
- **That pages could simply live longer.** That redrew `slow-keys`, where a row then took 10.2 s. The old build misses the limit too, in one seed of six. Pages now live longer only while a move is expected, which also keeps their room free. The miss is still there.

## What stands in the way

Of the simulated 384 ms for one bucket, 242 are the last bundle, which is the slowest of 13 puts, and 122 the swap. Everything else is 18. A move of many buckets waits for the slowest swap, about 190 ms. On real processes a bucket's swap was followed by 100 to 190 ms until it accepted. About 60 of those should be the other swaps, and we did not trace the rest.

Getting further means overlapping the two trips. None of these was built:

| Option | Why not |
|---|---|
| Swap before the outcome | An abort makes the record false, so every reader of a record, and the heirs of both nodes, would have to judge bundles |
| The new owner logs during the swap | If it and the coordinator die, a durable part counts, though the swap may have lost |
| The new owner takes proposals during the swap, and logs its part after it | It seems safe, and should save about 0.1 s. It needs a bucket that promises without being owned, and a second check of the revision. This is the one to try next. |
| Abort the last bundles | An abort needs a heartbeat and a note, which take longer than the commit |
