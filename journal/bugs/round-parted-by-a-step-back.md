# A round that spanned a step back of the clock was parted

**Found by** the second test of the core, and [at first only narrowed](clock-correction-in-a-split.md). What remained had been reasoned, and no story showed it.

**How it showed.** The store refuses the marks of rounds, so a round is voted and nobody may act on it. The clock is set ten minutes back, and then one owner learns the outcome before the others. A version held its shares alone.
The earlier stories had let all owners learn at the same moment.

**Cause.** Only time kept a round together. An undecided owner lets no version pass the time of its vote, but that now lay in the future and held up nothing.

**Fix.** The sequencer knows beforehand how many owners will log something, and each tentative part stores that number. A flush names the rounds that it holds, whether an owner or an heir wrote it.
The committer passes over a cut that has some of a round's parts and not all. No head holds a round in part, so the flushes of one version are all that it has to count.

| Also considered | Why not |
|---|---|
| Dating rounds by the clock's base | Wholeness would still rest on nodes agreeing on a time |
| Naming the offsets that the siblings reach | They are known only after the votes. An heir would need them for every round in a log, and a term's record has only the last. |

**Tests.** `RoundsAcrossAStepStoriesTest`, for a live owner and for a rescued one. Both fail without the fix in all three seeds.
Our first form refused reads of the marks too. The other owners then gave way at once, and the live owner's story failed in only 1 seed of 11.

**Cost.** No request, and no byte in a segment: the count takes 16 of the 64 bits of a round's number. An offer of a flush grows by about 50 bytes for each round.
While owners' clocks disagree, a version waits until some cut has only whole rounds.
