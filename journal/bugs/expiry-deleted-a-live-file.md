# An engine's expiry deleted a live file, and hid removed ones from the collector

**Seen** in [tests of collection](../decisions/work-follows-change.md#what-went-wrong), and then reproduced with Iceberg 1.12's own API against the catalog, on this release and on 0.3.0 alike.

| Steps, on a table with only a main branch | Result |
|---|---|
| Remove a file, append the same file again, commit once more, and call `expireSnapshots()` | The file is deleted, though the current version has it. That breaks R4. |
| The same, but the engine expires nothing, and Firth expires the removal between the engine's two loads | The same |
| Remove a file, and expire everything before that version | The file stays on the store, and no later pass finds it |

Any table without the [guard branch](../decisions/thinning-history.md#the-guard-branch) could meet it: one that takes no streams, or a streaming one whose history had not yet joined a compaction.
The loss needs an engine to register a path again, as one does to undo a delete. The leak needs only a delete and then an expiry.

**Cause.** With one branch, the library deletes every file that an expired snapshot marks as removed, and does not look whether a retained one has it.
If the removing snapshot stays, it leaves the file, but deletes the parent's manifests at once. Firth's note to the collector names only that parent's manifest list.
The guard prevents both, but was added only for the shapes of history that Firth's own thinning makes.

| Option | Verdict |
|---|---|
| Add the guard only when a path comes back | Every engine's commit would have to be compared with all removed files. It does not mend the leak. |
| Add it to every table, or at its first removal | Right, but shows an extra branch and snapshot in tables that never expire anything |
| **Add it in the swap that drops a snapshot from a history with anything but appends** | Chosen. The library picks its method from the load after its commit, so that is early enough, whoever drops the snapshot. |

Only the last was built.

**Cost.** More tables have the branch. They also get what comes with it: the newest expired snapshot stays for a minute, and an expiry that also removes schemas or specs [can fail a reader once](expiry-fails-readers.md).
Files that leaked earlier stay until an engine removes orphans.

**Tests.** Three in `EnginesExpiryTest`, each of which fails on 0.3.0. The test of the race first passed there too: it let Firth collect for so long that the manifests were gone before the library read them.
`HistoryModelTest` had missed all this since it expires by ID, for which the library always cleans up by reach, and never adds a file twice.

## A root that loses its predecessor

`Splice.canFollow` had no test. In a plain line of history, losing the earlier root also changes the gap, so the splice is dropped anyway, or the next root keeps the shared manifests.
The case that we found needs a tag between the two roots, and `firth.large-manifest-files` raised meanwhile, so that the tag's new root shares nothing.

`OldTableTest` holds the put of the later root's list, has an engine expire the earlier root, and lets the put go. With the check removed, the table names a deleted manifest and the test fails.
A first version waited five grace periods with the put held. By then a root had been written after all, and nothing was staged.
