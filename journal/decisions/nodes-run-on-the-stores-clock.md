# Nodes run on the store's clock

The decision behind [a version dated ahead](../bugs/version-dated-ahead.md), [one dated back](../bugs/version-dated-back.md), [false cuts after a correction](../bugs/false-cuts-after-a-clock-correction.md),
[false marks](../bugs/fast-clock-leaves-false-marks.md) and [a rescue held back](../bugs/fast-clock-holds-a-rescue.md).

Nodes have since come to [take the time from each other](../bugs/store-machines-disagree.md), which settled what is left below.

## The cause

Each owner dated its shares by its machine's clock, so a cut was as wrong as the worst of them, and said nothing of it. Only a version's own date was checked against the store,
only in one direction, and only after the first reading. The simulation excused every cut by the full error of a clock that had jumped, up to 400 days, and so saw none of this.

## Options

| Option | Verdict |
|---|---|
| Bound each time that the committer is told | Mends two of the five. A clock that is 2 s off passes any bound that lets an ordinary flush through. |
| No clocks: owners hold their acknowledgements while a cut is taken | Exact, since clients are a channel that no marker can travel on. But one silent owner would stop all writes to the table on every tick. Not built. |
| Date a share by the store's stamp on its segment | Exact, but a put's answer has no stamp, and S3's are whole seconds. Not built. |
| Give the whole node the store's time | Chosen. It is one place, and also covers names of data files, expiry, compaction and imports. |

## How

`StoreTimeLoop` is the node's loop, with another time of day: the monotonic clock plus a lead. A reading, which is a put and a list, bounds the lead from both sides, and readings are intersected.
The machine's clock is used if it lies within the bounds, so right clocks stay exact. A jump of it changes nothing, and only causes a reading. A node does not join before its first.

The store's own clock can be set back, as when all runs on one machine. So the committer also trusts no time that lies more than a tick ahead: it forgets such marks, and takes such a flush as
saying nothing about later shares. The head's time is only a floor now, and no evidence that a bucket is complete.

## What went wrong

The first version read the clock at growing intervals on every node. `IdleClusterTest` then found 0.46 billed requests a second for each spare, against its limit of 0.3. A node that has no use for the time now reads it every ten minutes.

## What it costs

- A node starts two trips later. One in use makes three requests every 16 s.
- The store's machines must agree on the time, where the nodes had to before.
- When the store's clock jumps and the nodes' do not, they follow it within 16 s, each at its own moment. Meanwhile the versions of a spread table wait, and one made just then can be a false cut.

## What is left

A reading cannot tell an error of less than its put's duration, and on a store with whole seconds, less than about a second. A machine that is off by so little still shifts cuts by as much.
`StoreTimeLoopTest.aSmallErrorIsMendedThoughTheStoreTellsOnlySeconds` is expected to fail. The next step would be for owners to take the committer's time from its answers, which are good to a millisecond on one network.
The simulation now excuses a wrong clock by 200 ms at most.
