# A Java client's writes of several keys waited over 15 s after a pause

**Found by** the short audit in CI, just after [writes had become whole](version-holds-part-of-a-write.md): 16.3 s, where the other clients waited 6. We repeated it outside CI, on the same busy machine.

| Code | The Java client's longest wait, in each run |
|---|---|
| As found | 16.3, 8.0 and 10.7 s |
| A tied part does not wait for its lane's batch | 10.8 and 21.0 s |
| A repeated share does not wait for its siblings | 6.0, 5.0 and 5.8 s, but rows out of order |
| Its word to them has no ticket | 6.1, 5.9 and 4.2 s |

## Two causes

A lane with a backlog had one small batch out at a time. A write needs a part from each of its lanes, and their batches end in different places, so each round got only as far as the first end. A backlog fell by half a second each second.
A lane now asks for room for a tied part at once. That about doubled the rate. It has no test but the audit.

The longer waits were multiples of 7 s, which is how long a share waits for its siblings. We read the cause from that and the code. After lost answers, a share was sent again while its siblings' answers were on their way.
It was a duplicate, but stood behind a gathered share, and so was gathered itself, for siblings that would never come. Everything behind it waited too. A repeat now leaves word for its siblings, as it always did when it was first in line, and waits only for its turn.

## Our mistake

That word at first kept the share's ticket. Once the siblings had settled it, the ticket counted as taken, and later writes overtook the one that the repeat stood behind. The audit saw 15 to 34 such rows in each run.

**Tests,** in `WholeWriteStoriesTest`: `aRepeatedShareWaitsForItsTurnAndNotForItsSiblings` and `aRepeatWhoseSiblingsAreAllThereLetsNoLaterWriteOvertake`.
