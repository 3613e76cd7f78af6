# A lost swap of a term's record dropped acknowledged rows

**Found** by reading, in the work on [whole writes](version-holds-part-of-a-write.md), and then shown by a story: a bucket changed hands with 108 of its 111 rows.

**Cause.** A record that has lost its last swap looks like one whose round is still open. A dead owner's heir aborted that round, though it had been acknowledged.

**Fix.** The record has a [mark](../decisions/marks.md), which is raised before anyone acts on an outcome: by the sequencer, and by an owner or an heir that reads the outcome for itself, since the sequencer may have died in between.
A record behind its mark is damage. The table waits until it is restored, and the rows stay in the log.

The mark also says whether the term is closed. Otherwise a lost abort would let a paused sequencer's swap land, and a round would end both ways. Whichever outcome reaches the mark first stands, and the other is damage. That case has no test.

| Option | Verdict |
|---|---|
| Write a copy of the record beside the swap, and let an heir finish the round from it | No more trips, and no operator. But the copy can be ahead of the truth, so a lost abort would commit a round that others have dropped. Not built. |
| Let owners log the outcome before they acknowledge | The same trip, with a put for each owner, and an owner that died first would have no evidence. Not built. |

**Tests.** `RoundRecordStoriesTest`: a record that goes back, one that is lost after its first round, and a sequencer that dies before the mark.

**Cost.** One more put for each round, in series. So a write with several owners takes one trip to the store longer, and may wait as much longer for the round before it. This was not measured on real processes.
A mark that is lost together with its record proves nothing.
