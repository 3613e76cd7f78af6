# Every safeguard removed, and fresh seeds, before 0.6

## Safeguards

All 162 removals of `bin/remove-safeguards` were run, most at e8e0d285, with at most 600 seeds each. Four were not caught. Each is now, as are three new ones.

| Removal | Why it went unnoticed | Now |
|---|---|---|
| A stand-in commits only on the head at which it was asked | Its test counted lost swaps on a slow store, and stayed under its limit | A test sends a stand-in one offer for an old head, and one for the current. Two versions with a committer that wakes had passed without the safeguard. |
| A proposal under another N is refused | The doubling had come to begin later than the story's fixed 250 ms, so the proposal arrived before it | The story waits for the doubling's swap, and asserts that the write is still open afterwards |
| An undecided bundle holds cuts | Its story kills the coordinator, whose own buckets probably hold the version anyway | A new story keeps the coordinator alive, and holds its log |
| A version goes on without a stuck bucket | Versions now wait for a stuck bucket. The line that it removes gives flushes back. | It has a new name, and an existing test catches it |

## Seeds

These ran at f3055d07, after [the fix for seed 304493](../bugs/committer-excused-the-owner-it-waited-for.md).

| Seeds | Failed | Slowest row after one fault |
|---|---|---|
| 900 from 7300000 | 0 | 8.8 s |
| 500 from -7300000 | 0 | 9.0 s |
| `--producers`, 951 | 0 | 6.8 s |
| `--producers`, 130 from 7400000 | 0 | 5.6 s |
| `--producers`, 100 from -7400000 | **1** | 7.0 s |

**`--producers --seed=-7399917` misses the 15 s, and is open.** Its nodes have buffers of 8 KB. After a storm of faults, two racing writes of several keys are sent as over HTTP, once a second, and are refused as `overloaded` while the streams' backlog keeps the buffers full. I read the trace only up to 39 s of its 47, so that is the likely cause. It also fails at e8e0d285 with only that fix added. It was found after the code was frozen, and had no test but the seed. That seed passed by chance once other changes had shifted its draws, so `KnownMissesTest` now has a story for the same limit. It needs no fault: with 96 busy streams and such buffers, the write waited over 15 s in 5 of 12 runs, and over 40 s in three.
