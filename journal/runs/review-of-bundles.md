# A review of bundles, and the removal of their safeguards

Bundles replaced rounds, and many tests changed with them. A model that had written none of it read the protocol and the changes to tests since 4b9a68b3,
and removed each new safeguard to see whether anything noticed.

## Bugs found

| Bug | How it was found | Fix |
|---|---|---|
| A committer read a silent owner's log, and then the coordinator's record. In between the owner logged an abort and the record forgot it, so the part passed for committed. Wrong rows entered a version. | By reading, then `norOneWhoseAbortHasBeenForgottenSinceItReadTheLog` | df6f936c: the record counts only if the log has not grown |
| Heirs forgot the committed parts of a long log, and retired its writer before the verdict. The inquest took that for "logged nothing", and aborted an acknowledged bundle. | By reading, then `soDoItsHeirsIfItsLogIsLong` | `SpentParts` now never takes a tentative part for spent. |
| A late answer that was kept for retries could become a duplicate's answer with no owner. | Seeds -982, -896, -842, -839 and -790 | `LateAnswers` asks the owners again |

No seed that was run reached the first two. Their stories took several tries:

- The committer was at first the coordinator too. With the reads of its own record held, it gave way instead.
- A retry of the aborted write gets the same offsets, which would hide the wrong rows. Another write must lie behind the part.
- The second story passed at first for two wrong reasons. Refusing all verdicts also kept the owner from being retired. Then a correct verdict, reached earlier, was still being retried when the store healed.

## Removals that seeds catch

`bin/remove-safeguards --count 300`, at 1ed35eb2, for the 25 new and changed entries. The other entries were not run again.

| Safeguard | Seed | Check |
|---|---|---|
| a duplicate waits for its original to be durable | 0 | P1 durable |
| a write waits for the one before it on its stream | 0 | P3 stream order |
| a coordinator keeps a write behind the one before it | 0 | P3 stream order |
| a half refuses a write of one bucket from before the doubling | 4 | P2 unaltered |
| a bundle is committed only when every part is durable | -997 | one outcome |
| a bundle is committed only when its beginning is durable | -997 | one outcome |
| heirs commit a bundle only if every owner has logged it | -982 | one outcome |
| heirs commit a bundle that every owner has logged | -995 | one outcome |
| heirs ask living owners before they judge a bundle | -995 | one outcome |
| heirs count a bundle only if the one before it counts | -962 | one outcome |
| an abort takes the later bundles with it | -995 | one outcome |
| a bundle's abort takes effect only once it is recorded | -996 | one outcome |
| a bundle's abort stays on record until its owners have logged it | -996 | handoff is whole |
| heirs leave out the part of an aborted bundle | -996 | handoff is whole |
| heirs lower the offsets behind an aborted bundle | -987 | no bug |
| heirs lower the offsets behind a bundle whose abort is logged | -987 | no bug |
| an owner lowers the offsets behind an aborted bundle | -995 | no bug |
| the part of an undecided bundle is not flushed | -995 | P1 10 s |
| an undecided bundle holds cuts | -928 | P1 10 s |
| ties keep part of a bundle out of a version | -979 | P5 whole write |
| an ID is held in its home while a bundle has reserved it | -997 | P2 once |
| an ID is held while its write waits behind a bundle | -995 | P2 once |
| a checkpoint does not pass an undecided bundle | -996 | handoff is whole |
| a planned move waits for undecided bundles | -988 | handoff is whole |
| a bundle's part is logged only with its promise's token | -987 | P2 once |

With every safeguard in place, 397 of the 400 seeds from -1000 passed. Seeds -814, -786 and -691 missed the 15 s.
So "an undecided bundle holds cuts", which only a time limit caught, rests on weaker evidence than the rest.

Two entries for tickets and two for halves of shares went with their code. So did those for rounds, though heirs still close an open round of release 0.3.0.

## Removals that only stories catch

These have no entry, as the script runs no stories. Each patch was compiled by itself, and failed its story in `BundleRacesStoriesTest` for seeds 1 to 3.

| Safeguard | Patch | Seeds tried in vain | Story | Check |
|---|---|---|---|---|
| A fenced owner logs no more | `Participant.fence` cancels nothing | 80 | `aPartThatArrivesAfterTheFenceIsNotLogged` | The part is logged. The coordinator did not go on to commit it. |
| A part's segment is kept until its outcome is on the store | `Participant.pins` leaves parts out | about 210 | `anOwnerKeepsACommittedPartUntilItsOutcomeIsOnTheStore` | one outcome |
| A silent log is read only up to its first undecided part | `Outcomes.outcomeNow` takes undecided for committed | about 210 | `aCommitterTakesNoUndecidedPartFromASilentOwnersLog` | A version passes the part. |
| A proposal under another N is refused | `ProposalReview.look` does not compare N | about 210 | `aProposalThatArrivesAfterADoublingIsRefused` | P2 unaltered |

## The changed tests

As strict as before, or stricter: `LogChecker` with `BundleChecker`, `Ledger`, `TableChecker`, `RecordChecker`, `Versions`, `Reachable`, `TimeLimitStoriesTest`,
the IDs' `ModelTest`, `SessionOrderTest`, `ImportsTest`, `CommitChecksTest` and the fault workloads.

Weaker, at 1ed35eb2:

- `BundlesInTimeStoriesTest.soAreTheyForEverySeed` expects any violation, so it would pass on a lost write as well as on a late one.
- `HistoryModelTest` accepts the refusal of any rollback as "thinned out". `TimeTravelTest` requires two to succeed.
- `LineageChecker` starts again at any overwrite, without requiring an import that replaces. `TableChecker` still checks the rows.
- A write beside a stranded one had 500 ms. The story in its place has no stranded write, and allows 800 ms.
- `BundlesAcrossAStepStoriesTest` does not require heirs to commit its bundle.

No test was found any more for:

- The recovery of release 0.3.0's rounds (`RoundOutcomes`, `Term`). Its sample store has none.
- A retry of an earlier release's write of several buckets, across a doubling, or left in part (`Judge.compareByBucket`). The sample stores' writes have one key each.
- A verdict that is lost, or a coordinator's record that has gone back (`Inquest.checked`).
- Other owners' flushing for a rescue that is still being written.

The changes to the tests of the importer, upkeep, the store, Flight and the wire format were not read, but for the names of deleted tests.

## A second reading of changed fault tests

Another model, which had written none of these changes, read those to `sim` and `node` since 07cbf96b, and six older ones since 4b9a68b3. It did not run them.

- Stricter: `soAreTheyForEverySeed` excuses only "P6 15 s". `BundlesAcrossAStepStoriesTest` requires heirs to commit a bundle. The audit also sends a new key under a used ID, and requires `id_reused`.
- As strict: `IdsBesideDamageStoriesTest`, `OldObjectStoriesTest`, `UnseenDamageStoriesTest`, `RevisionStoriesTest` and `FirstReleaseIdsTest`. Only imports, a record's new field, an ID's home and a share's flag changed.
- `HandoffStoriesTest` keeps its 4.5 s, but stops at the first change of owner. It no longer sees the bucket return to the dead node within that time, and the story's end begins sooner.
- Weaker: `SeedsTest` excuses seeds 1474 and 3534, which must still fail with "P6 15 s". That is an open miss. They stop at it, so their rows get no final check. The same goes for the late seeds of `soAreTheyForEverySeed`, whose number has no limit.
- `EarlierSpreadWritesTest` is new, and covers release 0.3.0's rounds and writes of several buckets. It pins that other keys under such an ID are taken unless the ID's home knows it.

It also tightened two of the checks above. `HistoryModelTest` accepts "thinned out" only if a synthetic snapshot follows the target in place of a version that has gone.
`LineageChecker` starts again only at an overwrite that adds the rows of a replacing import.
No seed makes such an import: `RacingLoadsStoriesTest` does, and passes. Of the 300 seeds from -50, at 2a928b6e with these checks, 299 passed, and seed -44 missed the 15 s.
