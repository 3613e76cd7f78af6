# Known issues that had no test

Each test was written to be expected to fail, and no fix was tried here. The three of rounds have been fixed since: [the lost swap](../bugs/lost-swap-of-a-round.md), [the refused keys](../bugs/refused-rounds-stopped-every-node.md) and [the cut](../bugs/backlogs-of-whole-writes.md). The stories run over many seeds and stop at their first miss, so other random draws cannot make them pass.

| Bug | What the test sees | Test |
|---|---|---|
| Shares without a token, as Java clients up to 0.2.0 send them | A version with some of them | `WholeWriteLimitsStoriesTest.aVersionHoldsAllOrNoneOfSharesWithoutAToken` |
| The last swap of a record under `rounds/` is lost, and an owner dies | Its bucket changes hands with 108 of 111 rows | `theLossOfTheLastSwapOfARecordOfRoundsIsNoticedOrHarmless` |
| The store refuses one table's `rounds/` keys for 45 s | All three nodes rejoin | `noNodeRejoinsBecauseTheStoreRefusesOneTablesRounds` |
| All nodes are cut from each other | A write of several keys waits over 15 s | `writesAreAcknowledgedInTimeThoughAllNodesAreCutFromEachOther` |
| A disk is swapped during a write | It is acknowledged | `nothingIsAcknowledgedOnADiskThatIsSwappedDuringTheWrite` |
| A job without pinned inputs is run again | It commits | `NightlyJobsTest.theSameRowsAreARepeatThoughNoInputsArePinned` |
| A late copy of a write without `tableUuid` | The next table of that name takes it | `WriteByNameTest` |
| Under an ID of 0.1.0, rows that equal another write's | "Duplicate" | `FirstReleaseIdsTest` |

**The cut** shows only with a slow store, and in few seeds. At 150 to 200 ms a request, three seeds waited 10.8, 11.4 and 15.2 s, and at most 6 s with one key in a write.
At the simulation's usual latency they waited 8.7 to 13 s.

**A wrong guess.** A `#` header over rows that are all text did not show its bug. It takes a first row of words, and a number below it.

**The checker** took the closing of a record that a story had set back for a broken fence, before any row was dropped. `Checks.replaced` now knows such records.
