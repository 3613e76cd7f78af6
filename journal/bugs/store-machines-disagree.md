# Versions were false cuts when nodes read the store's clock differently

**Found by** the test of the fixes for versions. With one of three store processes steadily 5 s ahead, 26 of 77 and 50 of 81 versions were false cuts, and rows took up to 21 s to be visible.
Our own [change to the store's clock](../decisions/nodes-run-on-the-stores-clock.md) had brought that. It had also left two faults: each node followed a jump of the store's clock in its own time, and whole seconds hid a node's error of under a second.

**Cause,** of all three. A cut needs its owners to agree with *each other*, to within one trip to the log. We had each of them estimate a third clock, and hoped that the estimates would agree.

## Options

| Option | Verdict |
|---|---|
| Put all readings in one folder, which the stand-in keeps on one process | Mends one fault on one store. Not built. |
| Keep the machine's clock while any recent reading allows it | Undoes the regression only. Not built. |
| No clocks: owners hold acknowledgements until all have cut | Exact, but a round of calls for each tick, which a full node would fail. Not built. |
| Each node follows its predecessors | A ring of voters, which need not settle, and a correction would reach nodes at different times |
| Take the latest time that any peer tells of, as Lamport's physical clocks do | Chosen. It needs no leader and no round trip, and a late message is harmless. |

## The fix

`ClusterClock` rides on the probes, both ways. Taking the latest time has two dangers. A newcomer with a fast clock would move everyone, so a node counts only once it has heard a *setting*, or has made the first.
And the time could never be corrected, so one node, the `Timekeeper`, still reads the store's clock. It announces a correction 4 s ahead, and all nodes make it at one moment.

A small step back is unsafe even when all take it together: a share from just before it would be dated after one from just behind it. So the clock slows down instead, and a flush's timer checks the time when it fires.
After a step of over 30 s, the committer already distrusts the times from before it.

## What went wrong

The first version started a node from its first reading, however slow. `aNodeThatStartsWithAWrongClockDatesNothingByIt` then found versions dated a second ahead. The old code had mended such a start half a second later, and the new takes eight readings.
A node whose own clock is wrong now waits for a quick reading.

A newcomer at first took the time from any probe. One that had been held up, in either direction, then set a right clock back, and 5 of 1,638 seeds made false cuts. It now takes it only from a quick answer, which bounds the time from both sides.
The test of this fix then put nodes 60 ms apart. No answer was ever quick, so they never shared a time, and 6 of 8 versions were false cuts. What counts as quick now grows with each slow answer.

A correction that was announced while the clock was still losing time began from where that would end, so each node stepped back by 0.4 s as it heard of it. The stories passed by luck, until a change of seeds failed two; 5 of 100 did. A correction now waits for the last to end.

## Tests

`WrongClockStoriesTest` makes 400 writes in turn to three buckets, and requires that they appear in order, which needs no clock. Before the fix, 59 of 60 stories with a jump failed, and all six with disagreeing machines or small errors. None does now.
`TimekeeperTest` has the parts. It replaces `StoreTimeLoopTest`, whose open case, that a small error is mended by whole seconds alone, cannot be met: the cluster's time may be that far from the store's, but its nodes agree.

## What it costs, and what is left

Probes carry six more numbers. Only one node reads the store's clock, where every busy one did.

- A node that reaches no peer from its start has only its own reading. It takes a cut and a wrong clock together to make that matter.
- Parts of a cluster that are cut from each other while the store's clock jumps correct themselves at different moments.
