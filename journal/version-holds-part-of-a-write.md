# A version holds part of a write

Found by the check of the clients' record. With no fault, 14 of 15 versions held part of some write of 40 keys. **This is open.** What follows is a design, and nothing of it has been built or measured.

`WholeWriteStoriesTest.aVersionHoldsAllOfAWriteOrNone` shows it, and is expected to fail.

## Cause

A write is split into shares, and from then on nothing knows that they belong together. Each owner gives its share an offset and a time by itself, and a tick falls between them. A sender that dies may also never send the rest.

## Why a common stamp is not enough

Suppose that a share gets its offset when it is logged, as now. Share *a* is logged in bucket 1, and its sibling waits out a handoff of bucket 2, or its sender has died. Another write *x* follows in bucket 1, and is acknowledged.
It is due in a version in 10 s. A version holds a prefix of each bucket, so it holds *a* too. The sibling may take 15 s, or for ever.

So one of these must go: offsets at logging, whole writes, or the 10 s. Holding *x* back does not help, since nothing bounds the wait for a dead sender. It has to be the first: a logged share must be able to come to nothing.
Nothing in the two limits forbids that, so we know of no proof that whole writes are impossible.

## The design

Only a write of more than one share takes this path. It is two-phase commit, with the order agreed as in Skeen's multicast.

1. **Prepare.** Each share names the attempt and all its buckets. Its owner logs it with a proposed time and *no offset*, and answers when that is durable.
2. **Decide.** The sender takes the latest proposal as the write's time. The decision is an entry in the log of the write's *home* bucket, so it is fenced and rescued like any other.
   An owner whose prepared share is 2 s old asks the home to abort, and whichever entry comes first stands. An aborted write is sent again under its ID.
3. **Place.** An owner gives offsets in the order of the decided times, and logs that. Shares that are later than an undecided proposal wait behind it, unacknowledged. The write is acknowledged when all its shares are placed.
4. **Cut.** A bucket is complete only up to its earliest undecided proposal. All shares of a write have one time, so every cut holds all or none, whatever the clocks say. `Cuts` needs no change.
5. **Rescue.** An heir finds prepared shares in the sealed log, asks their homes, or reads a dead home's sealed log, and places those that were committed. That is deterministic, so heirs agree.

The 10 s run from the acknowledgement, which comes only after all is placed. A write that waits behind a prepared share waits at most 2 s and one takeover of the home, but that is a delay of a bucket which is not itself in a handoff.

## What it would cost

Three log trips in place of one for such a write, and one or two more for writes just behind it. A new kind of entry, so a new format. Senders that split writes themselves must decide, or send such writes whole to a node, which keeps older clients working.
Doublings, drains and drops must first settle what is prepared. It changes how offsets are given, which is the fencing core, so it needs its own checker in the simulation before anything else.

## A cheaper half

Without faults, the first node could stamp all shares with one tick, and owners could close a tick a moment late. That needs an owner to reorder shares within that moment, before it gives offsets. A share that comes later still splits its write, so this makes the fault rare and does not end it.
