# Review of the fault tests that the catalog's fixes changed

Read by someone who did not write those changes, from the differences since 0.6.0.

| Test | Change | Verdict |
|---|---|---|
| `IdempotencyKeyTest.onceARepeatIsRefusedTheFirstCopyIsNeverMade` | Its refusal came from a hang-up, which rightly is none now | **Weaker, and restored.** The new form sends its copies one after another, so no copy was under way at the refusal. `norIsAFirstCopyThatWasOnItsWayToTheCommitter` holds one on a cut link again, and lets it arrive once its requirement is met. It passes. |
| `LateDropTest.aDropThatNamesItsTableCanBeRepeatedAndSparesTheNext` | It purges | **Less coverage, and restored.** Nothing checked that a repeat without a purge spares the next table. `soDoesOneThatLeavesTheFiles` does. That repeat gets 404 where it got 204, which is right: the head cannot tell that drop from a rename, and 204 was a false success after one. |
| `WholeWriteStoriesTest.coordinatingCountsInABucketsLoad` | Each post has streams of its own | **Right.** A post is sent as `Place.ALONE`, follows no other write, and is sent again on its own timer, so nothing promises the order that shared streams made the checker demand. Seed, load and the assertion are unchanged. |
| `EngineOverwritesTest.aDeleteOfWholeFilesCommits…`, and that step of `test_sparks_empty_overwrite…` | Matching rows that arrive during a `DELETE` now go too | **As strict.** The rows are still checked exactly, and a delete may take effect at its commit. |
| `EngineOverwritesTest.anEarlierQueryDoesNotStopATruncation` | It needs the search for whole files | **Right, at a cost.** Without that search the commit is also an empty overwrite that loses rows, and the new refusal is asserted. |
| `test_sparks_empty_overwrite…`, with the cache | A query and a refused `TRUNCATE` became `DESCRIBE` and one that succeeds | **Weaker, and it hid [a loss](../bugs/overwrites-removed-their-own-applications-rows.md).** The old step no longer held, as a search for whole files outweighed a query through the same load. It is back, with the overwrite after `EXPLAIN DELETE`. |
| `test_sparks_statements_remove_only_the_imported_rows…` | It truncates in a new application | **Weaker, and left.** It avoids a new refusal of an ordinary statement. That is now shown by `anApplicationsSecondDeleteRemovesANewFileUnderTheFirstSchema`, which is expected to fail. |

The review itself changed one step. `aSearchForWholeFilesVouchesForNoLaterStatementOfItsLoad` had a `TRUNCATE` succeed through a load that had served a query. It now uses a new load for that, and a new test requires the refusal.

A second reader found that step right. The old one required a success in just the case that loses rows, and both of the test's refusals are still asserted.
