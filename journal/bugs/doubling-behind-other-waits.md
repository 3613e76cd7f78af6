# A doubling added its wait to a takeover's, and waited for an engine

**Found by** the simulation's seed 9104054, one of [10,000 fresh ones](../runs/fresh-seeds-before-0.7.md). It was recorded as a write that waits over 15 s after one node stutters and another is paused.

**How it showed.** The two faults cost only 1 and 2.3 s. The write also met two doublings. The first took 5 s, the pause came before the write had been sent again, and the second doubling began 0.8 s after the takeover and took 4 s.

**Causes.** There were two.

1. **A doubling waited for an engine's retry.** After refusing a stale commit, a committer holds flushes back for up to 3.5 s, unless one is urgent. A closing bucket makes its flushes urgent, but not one that is on offer already. So one refused change of columns kept all the table's writers waiting. Flushes are now never held while the head says that the table is being doubled.
2. **The wait for writers missed a failure.** [Before a doubling](doublings-in-a-row.md), a node has every owner answer a question, and then gives writers 3 s. An owner that failed in those 3 s was not noticed, and the doubling then closed its buckets just as they had been taken over. The owners are now asked again at the end of the pause, and it is repeated if one has been replaced, for 15 s at most.

| Tried | Result |
|---|---|
| The first fix alone | The seed drew anew, and missed the limit again, by the second cause |
| Repeating the pause whenever any bucket's epoch has changed | Seed 44 failed. While buckets kept moving, the doubling always waited 15 s, and its client gave up after 5. A planned move costs writers little, so only a failure counts. |
| Asking again only once the pause is over | A node that reaches an owner by letter took too long for its client, and a story failed. The second question now overlaps the pause. |

**Cost.** A doubling reads each bucket's record twice more, and takes 3 s longer after a failure, in which writes go on. An engine's retry during a doubling may lose to a flush.

**Tests.** `StackedWaitsStoriesTest.aDoublingDoesNotWaitForAnEngineToRetryItsCommit` took 3.2 to 3.5 s before, against its limit of 1.5 s. `writesThatWaitedForATakeoverAreAnsweredBeforeADoublingBegins` failed in each seed.
