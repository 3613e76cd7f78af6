# Review of the tests that changed from e118bbde to 8874f4ce

A reader who wrote none of these changes asked whether each test is as strict as before. One check had been lost. No fault test got a wider time limit or a lighter load.

## The lost check

`WideRequestsTest` had an expected failure that allowed 1,500 allocated bytes for each absent partition. The fix did not reach that, and the test gave way to counts in `PartitionCheckTest`. Those do not show that a request's partitions share one check.

`refusingAbsentPartitionsTakesLittleWork` measures the whole request again, with a limit of 5,500. That is wider than the old limit, which was a guess that no build met and nothing promises.

| Build | Bytes for each partition | Test |
|---|---|---|
| As it is, with or without the optimising compiler | 3,579 | Passes |
| Without compressed references, as with a very large heap | 4,652 | Within the limit |
| With a check for each partition | 6,820 | Over the limit |

## The others

| Test | Verdict |
|---|---|
| `ReplayTest` | Stricter. Every way to leave runs with three hindrances. The ones that upload no later file still make the later version. |
| `ThrottledStoreStoriesTest`'s first story | The same fault and limit. It is an expected failure on one seed since its fix was undone, and the bug is a known issue. |
| Its last story | The same seed, fault and limit. At 8874f4ce its name and reason speak of turns, which went with the undone fix. |
| `ProduceTest`'s new leaders | As strict: a run starts again only after a retriable error, at most ten times |
| `ProduceTest`'s renumbering client | The same demand. Any error now ends its loop, where only the doubling's did. |
| `LostRunTest` | As strict: it plans again only after `unavailable`, within a time limit |
| `ProducerIdsTest`, `SwellingWritesTest`, `HandoffStoriesTest`, `UnnoticedDamageStoriesTest` | Stricter |
| `test_kafka_restore`, `test_restored_tokens` | As strict. They stop the node before a restore, as the manual says. |
| `ErasedInputsTest`, `LoadedFilesTest`, `OrphanSearchTest`, `ParentsTest`, `OwnerLookupsTest`, `KnownMissesTest`, `test_spool_recovery` | Only new cases |
