# Latest rows ran nodes out of memory

**Found by** the tests of the tables and of the guards, in two ways. Ten tables with 400,000 imported keys each killed a node of 1g, and again after each restart. And 300 loads of the latest rows of a table of 20,000 columns killed one.

**Causes.** A round claimed 16 times the compressed size of its files, but a key takes about 190 bytes however well it compresses. Its real use was checked only against the limit of one table, so several rounds each took a quarter of the heap. And each load read, parsed and printed the metadata file for itself, outside every limit.

**Fix.** A round fails as soon as it takes more than it has claimed, and starts again with four times as much. The next round starts from what this one took. Loads that come together share one answer, which is read under the readers' limit.

| Option | Verdict |
|---|---|
| Claim by the files' row counts | Each round of a busy table has many rows and few keys, and would claim everything |
| Grow the claim while the round runs | Two rounds that hold half each would wait for one another |
| **Start again with a larger claim** | Chosen |
| Keep the last answer to a load | It would hide that an engine's search for orphans has deleted the files, which a load must notice |

**Cost.** After a node takes a table over, its first round may start up to five times. Each try that fails has held at most a quarter as much as the next may.

The tester also read that an erasure's copy of an engine's file passes for a node's, so a column that is left to its partition would show as null in the latest rows. That was so. Every file of the source is now checked.

**Tests:** `LatestRowsTest.aRoundClaimsTheMemoryOfItsKeysHoweverWellTheyCompress`, `loadsThatComeTogetherShareOneAnswer` and `aFileThatLeavesAColumnToItsPartitionIsAnObstacle`. All failed before.
