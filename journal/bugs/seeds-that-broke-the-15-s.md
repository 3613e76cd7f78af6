# Three seeds that broke the 15 s

**Found by** long runs of the simulation. Any change alters what a seed does, so each was traced on the commit where it failed. The stories are in `StackedWaitsStoriesTest`, and each holds for 200 seeds.

## 1082891 at a6d0fe8: repeats lost their details as they waited

A client sent a pipeline again, and it waited behind one old ID's lookup. Its other IDs were in memory when they arrived, so no lookup began for them. A checkpoint then evicted them.
Each read the store in its own turn, for half a second, and the bucket answered that stream at two writes a second. The trace shows 36 in a row that arrived known and then had to wait.
The seed has 2 kB for IDs. A node with more does the same when it is short of that memory, or when details pass their minute.

What the store says of an ID was already kept for as long as a write waited for it. Now what memory says is kept too, and so is the first try that a repeat waited behind.
`repeatsThatWaitBehindASlowLookupNeedNoneOfTheirOwn` broke the 15 s in 12 of 30 seeds before; see also `WaitingRepeatsTest`. It costs a look into memory for each write that waits or is gathered.

## 1019704 at a6d0fe8: two doublings, and a client that went back to paused nodes

One write waited 7.2 s for a doubling in which three nodes failed. Its upper half was then sent to a node that had been paused for 5 s, and lost 2.5 s. By then the next doubling had begun, and after that its half went to another paused node.

- The second doubling began 2.5 s after the first had ended. [That wait is now ensured](doublings-in-a-row.md), but would not have saved this write.
- The simulation's stream chose a node at random for each half. No real client does that, as it keeps its connections and shuns a node that it has found silent. A half now starts on its parent's node.

## 14714 at 720272e: an owner that could not write its log

Its puts hung for 10 s just as its table was doubled, and it did not give way. Since 4e840c51 a log counts as stuck by its oldest segment, but no test had a doubling in it.
`anOwnersLogHangsJustAsItsTableIsDoubled` breaks the 15 s in 9 of 30 seeds with that rule taken out. With it, the longest wait in 300 seeds is 12.2 s. The whole table still waits for its slowest owner.
