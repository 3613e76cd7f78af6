# Tests that had been loosened, or could not fail

**Found by** the reviews [before 0.4.0](../runs/review-before-0.4.md), [of bundles](../runs/review-of-bundles.md) and [of the seeds](../runs/last-seeds-of-0.4.md). None of these hid a fault of the product, as far as the stricter tests show.

## The seeds' writes skipped the check of revisions

They claimed `BEGUN`, "take it in any case", which no client had sent since writes became whole. So no seed ever turned a write back for a changed table.

They now claim `NEW`, look the table up when they are turned back, and send again. `BEGUN` is gone from the product. `SeedsTest` requires that a write is turned back. There is also a new check: a write that was acknowledged is never called new.
`RevisionStoriesTest.loggedRowsKeepTheSpecThatTheyWereCheckedAgainst` had used the claim to log rows under an old spec. It now logs them just before the change, and asserts the same.

In my first version the client looked the table up at any node, and seed -160 missed the 15 s: two nodes of three were paused, and two writers went ten seconds without learning the revision. A real node looks the table up itself before it passes that refusal on. So the simulated client now asks the node that refused it. Seeds -160 to 839 then passed. Any such change draws other events for a seed, so that is no replay of the failure.

## Four safeguards whose removal no test noticed

`bin/remove-safeguards` now catches each.

| Safeguard | Why earlier stories missed it | Story |
|---|---|---|
| A coordinator is retired only with a verdict | The coordinator had a part of its own, whose rescue waited for the verdict anyway | `BundleOutcomeStoriesTest.aCoordinatorWithNoPartOfItsOwnIsRetiredOnlyWithAVerdict` |
| A drain waits until no outcome depends on its log | That rescue held up the table, and so the drain | `aDrainWaitsForTheVerdictOnABundleThatItHasCommitted` |
| An undecided bundle holds cuts | Ties already keep part of a bundle out of a version. A bundle with one part has none to keep out. | `noVersionPassesABundleWhoseOutcomeItsOwnerLacks` |
| A second heir speaks for a tail only up to its handover | See below | `TailStoriesTest.norDoesAnHeirThatComesAfterTheHandover` |

The last took four tries. The first three had one bucket, and passed without the safeguard. A false claim about time shows only if a third node's later rows ask for a version, while the new owner cannot be heard.

## Smaller ones

- `HandoffStoriesTest.anHeirThatIsSlowToReadTheLogIsNotWaitedFor` again runs its whole 4.5 s, so it would see the bucket return to the dead node. It passes.
- The audit repeated a doubling that "was held up" for ever. It now gives up 15 s after the first such answer. A node that has woken refuses changes for 2 s.
