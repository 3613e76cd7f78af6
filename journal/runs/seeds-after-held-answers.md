# New seeds after the changes to answers, letters and marks

These ran at 7509dda8.

| Seeds | Passed |
|---|---|
| 5,000 from 30,000,000 | All |
| 5,000 from -30,005,000, with writes of several keys | 4,999 |

No write was lost, doubled, reordered or committed in part.

**Seed -30000786 misses the 15 s, and is open.** One of three nodes is cut from the store, and its buckets have new owners 3.8 s later. Other writes of several keys are then acknowledged at once, but one stream's backlog is not.
That stream also has repeats of old writes, the nodes have 20 kB for write IDs, and its client sends everything again after each 2.5 s without an answer. [The repeats' lookups hold it up](../bugs/old-repeats-hold-up-a-stream.md).
`KnownMissesTest.aStreamsBacklogIsTakenInTimeAfterOneNodeLosesTheStore` runs that seed, and is expected to fail.

**Two more weaknesses of the simulation.**

- `SeedsTest` failed once because none of its first 150 seeds drew a slow join. Some kinds of fault are drawn only twice in those, so a change that shifts the draws can lose one. It passed again after other changes, and was not mended.
- No seed caught [a replay start that went back](../bugs/replay-start-went-back.md). A check that no live record asks for a deleted segment did catch it in a story. It has not been added, as it has not run against all seeds.
