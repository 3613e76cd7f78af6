# Loads, lists and deletes ran nodes out of memory

**Found by** the tests of guards and of sizes. None needs a fault, and each stays within the stated limits.

| What killed a node | Cause | Fix |
|---|---|---|
| 400 tasks open a table of 1.9 MB together | Each load's token was added to a copy of the shared answer, and a copy is charged only once its connection has it | An answer is a list of buffers, and only the token's is new |
| Four lists beside 120 views of 14,000 columns | A head held its view as a tree of JSON nodes, and the cache counted twice the text | A view stays text, and is parsed only to be changed or renamed. Its loads share that text. |
| 32 lists beside 160 views of 900 kB | Each list read 64 heads at once, whatever their size | Heads of over 64 kB pass one gate for the node, by the sizes that the store's list gives |
| PyIceberg deletes 15,000 files of 100 columns | A rebase held every changed entry as an object with all its metrics, under a limit of 50,000 files | It keeps a removed file's name and numbers, and an added one's encoded entry. The limit is on those bytes. |

The same mistake was in two more places, found by reading. The checks of Spark's overwrites and deletes held whole manifests' entries to find one, and now test each as it is read. And an import that replaces partitions read 64 manifests at once outside any budget.

**Not built:** lists of one namespace could share their reads. The 32 lists now take 20 s, as each reads 144 MB for itself, but they end.

**Cost.** The limit of 50,000 files is now a quarter of the memory for tables. That is about as many removed files on the smallest node, and more on a larger one. But it is only some thousands of added files with wide metrics. A stale commit past it gets a conflict, and its next try needs no rebase.

**Tests:** `CatalogMemoryTest`, which counts the bytes that are allocated or being read, and `LargeManifestsTest.aStaleCommitIsRebasedOnlyIfItsFilesFitTheMemory`. Each case failed without its fix. The second first passed for the wrong reason: its commit had the summary of Iceberg's Java library, which is never rebased.
